# future-row-believed-in-next-file

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A row from a gauge that was 10 minutes fast was refused, and then believed when the next file repeated it. A schedule passed that overdrew the battery.
- **Cause:** Each new file dated the arrival of all its rows anew.
- **Fix:** A row that was refused stays so while the files repeat it.
- **Cost:** None.
- **Test:** `a_row_that_came_in_the_future_stays_wrong_in_the_next_file` in `crates/area/src/runner/tests/clocks.rs`, seen to fail without the fix.
