# half-written-file-believed

State: fixed. Rank 1.

- **Found by:** a model tester, from the manual of `0e0760a`.
- **How it showed:** A file that was written in place could be read half written: `1.25` was taken as `1`, and a list that was cut between rows lost its outages.
- **Cause:** Whatever parsed was taken as whole, once it had stood for 0.1 s, or for 2 s if it ended within a row. Any wait that ends can be outlasted by a pause.
- **First fix:** A file that was written in place is refused while it stops in a number with no line's end, while it is only the beginning of the one in force, or while a list lacks a row that the one in force has. Such a list's own rows apply beside the lost ones. [The journal](../files-written-in-place.md) has the options, and what nothing can show.
- **Its cost:** To take a row out of a list, rename the file in or send it. An editor that saves in place no longer does.
- **Test:** `crates/inbox/tests/cut.rs`, which cuts a file at every byte.
- **Shown again** by a model tester, on `7cef2689`: `tar -x` removed the list, wrote part of it and died. The area then passed at 150%. For a new file, doubt lasted only while its writer had it open.
- **Fix:** The kernel [tells](../files-written-in-place.md) whether a file was written under its own name. Where it can't, a file that was held open, or is newer than its folder, counts as that.
- **Cost:** One inotify instance for each folder. To remove a list and write a shorter one in its place is now refused.
- **Test:** `tests/bugs/deliveries/half-written-file-believed.py`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
