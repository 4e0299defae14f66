# two-puts-both-accepted

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Two files that were valid only apart both got 200.
- **Cause:** The lock was dropped between saving a file and putting it in force.
- **Fix:** It is held until the file is in force.
- **Cost:** None.
- **Test:** `crates/inbox/tests/inbox.rs`, `of_two_files_that_are_valid_only_apart_one_is_refused`, which would catch the race only by chance. `tests/bugs/inputs/two-puts-both-accepted.py`, which shows the bug on `0e0760a`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
