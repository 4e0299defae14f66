# new-settings-hide-wrong-forecast

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [new-network-voids-right-reading](new-network-voids-right-reading.md). No release has it.
- **How it showed:** The meter read 1.5 MW. A new price came, and then a forecast of 0.15 MW. The next schedule passed with no alarm, and loaded a line to 117%.
- **Cause:** The files of a reading's time kept the last forecast that they had. The reading fitted that, and so excused every later one.
- **Fix:** Those files take each new forecast's values. They keep only the columns that it lacks, such as that of a device which has left.
- **Test:** `new_settings_do_not_keep_the_old_forecast` in `crates/area/src/runner/tests/contradictions.rs`.
