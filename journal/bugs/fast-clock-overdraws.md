# fast-clock-overdraws

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** An area whose clock was 10 minutes ahead stopped a charging battery early, and booked the whole period. It then asked 0.339 MWh of 0.146.
- **Cause:** Only its own clock said which period was running.
- **Fix:** As for `fast-clock-passes-without-outputs`.
- **Cost:** The same.
- **Test:** `an_area_whose_clock_is_ahead_goes_by_the_registrys` in `crates/area/tests/ties/live.rs`, seen to fail with the fix taken out.
