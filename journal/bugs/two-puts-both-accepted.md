# two-puts-both-accepted

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Two files that were valid only apart both got 200.
- **Cause:** The lock was dropped between saving a file and putting it in force.
- **Fix:** It is held until the file is in force.
- **Cost:** None.
- **Test:** `of_two_files_that_come_at_once_and_are_each_valid_only_alone_one_is_refused`, with 1,500 rounds. It replaces a script with as many, which showed the bug on `0e0760a`. Each 200 now needs a note in the registry, and that script's 6,000 of them in one cycle are past an area's allowance of writes, so it ran out of time.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
