# upgrade-drops-running

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** An upgrade just after a gate removed `running.csv` with no alarm. The line went to 150%.
- **Cause:** `0e0760a` saves only the newest orders, and rows that had none were dropped in silence.
- **Fix:** They raise an alarm until their period ends. They can't be kept, since nothing says what they must achieve.
- **Cost:** Upgrade an area between a period's start and the next gate, while it has no `running.csv`.
- **Test:** `outputs_whose_orders_are_lost_go_with_an_alarm` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
