# clock-jump-while-cut-off

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area. `0e0760a` has it too.
- **How it showed:** A clock stepped 20 minutes ahead while the area was cut off. The outputs went, but counted as followed, and it passed for 0.256 MWh of 0.121.
- **Cause:** It took the period for ended, so it booked nothing.
- **Fix:** That of `slow-clock-restart-unbooks`.
- **Cost:** The outputs still go until the link is back, with no alarm. Without the registry, a wrong step looks like a right one.
- **Test:** `a_jump_ends_no_period_until_the_replicas_confirm_it` in `crates/area/src/runner/tests/clocks.rs`. Its predecessor was seen to fail with the fix taken out. The tester's script holds.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
