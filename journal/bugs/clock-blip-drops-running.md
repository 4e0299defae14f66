# clock-blip-drops-running

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** The area's clock jumped 10 minutes ahead for 2 s. `running.csv` was gone for good, and its charging stayed booked.
- **Cause:** A period was dropped as soon as the clock said that it had ended.
- **Fix:** A jump is first checked with the registry, as for `fast-clock-passes-without-outputs`. Since that can't be done during a cut, a period's orders are also kept for a while after it seems to have ended.
- **Cost:** The proof of a period's schedule is kept 5 minutes longer.
- **Test:** `a_registry_whose_time_jumps_ahead_and_back_costs_no_period` in `crates/area/src/runner/tests/live.rs`. Its predecessor was seen to fail with the fix taken out.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
