# new-profile-never-verifies

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A rolling forecast gained a column that a new device followed, or a column's letter case changed. Every later schedule was `unverifiable`, for good.
- **Cause:** Where the rows that were put back lacked a column, the whole column counted as faulty. It was then left out of the rows that are kept, so it never healed.
- **Fix:** Only those rows lack it, and only a day that needs them fails. A column's name is matched in any letter case.
- **Cost:** None. A period that is running when its device is added, and that no forecast has a row for, still loses its outputs, with an alarm.
- **Test:** `a_forecast_that_rolls_on_may_gain_a_column_or_change_its_letter_case` in `crates/area/src/runner/tests/in_force.rs`, seen to fail without the fix.
