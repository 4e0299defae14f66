# events-omit-gone-running

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A subscriber that connected again after `running.csv` had gone got no `running` event, and so kept its old rows.
- **Cause:** A missing file was no change for a new connection.
- **Fix:** It gets the header alone.
- **Cost:** None.
- **Test:** `a_subscriber_that_comes_after_the_running_period_has_gone_is_told_so` in `crates/area/src/runner/tests/live.rs`, seen to fail without the fix.
