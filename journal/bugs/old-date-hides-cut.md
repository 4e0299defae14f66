# old-date-hides-cut

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [half-written-file-believed](half-written-file-believed.md).
- **How it showed:** A folder was set up with `cp -p`. While the area was down, `devices.csv` was cut short in place. The area then certified without those devices.
- **Cause:** After a restart, a file counted as written in place only if it was older than the sender's date of the one in force, and a kept date is older still.
- **Fix:** It also counts so if it was there when the files in force were last saved.
- **Cost:** None.
- **Test:** `nor_does_it_if_the_file_in_force_came_with_an_old_date` in `crates/inbox/tests/cut.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
