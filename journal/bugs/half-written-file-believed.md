# half-written-file-believed

State: open. Rank 1.

- **Found by:** a model tester, from the manual of `0e0760a`.
- **How it showed:** A file that was written in place could be read half written: `1.25` was taken as `1`, and a list that was cut between rows lost its outages.
- **Cause:** Whatever parsed was taken as whole, once it had stood for 0.1 s, or for 2 s if it ended within a row. Any wait that ends can be outlasted by a pause.
- **Fix:** A file that was written in place is refused while it stops in a number with no line's end, while it is only the beginning of the one in force, or while a list lacks a row that the one in force has. Such a list's own rows apply beside the lost ones. [The journal](../files-written-in-place.md) has the options, and what nothing can show.
- **Cost:** To take a row out of a list, rename the file in or send it. An editor that saves in place no longer does.
- **Test:** `crates/inbox/tests/cut.rs`, which cuts a file at every byte.
- **Reopened:** Model testers showed on `7cef2689` that the fix left a case. Its script of this name in `tests/bugs` is an expected failure.
