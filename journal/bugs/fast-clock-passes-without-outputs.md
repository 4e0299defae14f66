# fast-clock-passes-without-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. The fix of `ended-period-rewritten` brought it in.
- **How it showed:** An area whose clock was an hour ahead passed every schedule, and wrote no outputs and no alarm.
- **Cause:** It took each period for ended.
- **Fix:** It compares its clock with the replicas' at the start, after a jump, and each minute. If most replicas agree that it is over 5 s off, it goes by theirs, with a warning (`station/clock.rs`).
- **Cost:** A ping a minute from each area. After a jump the outputs wait up to 0.5 s for the answer. While it is cut off, it can't tell a wrong jump from a right one.
- **Test:** `an_area_whose_clock_is_ahead_goes_by_the_registrys` in `crates/area/tests/ties/live.rs`, seen to fail with the fix taken out.
