# kill-revives-restated-row

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A load was restated, the forecast first, and the area was killed just after it had accepted `devices.csv`. After the restart the running period's line was at 172%, with no alarm.
- **Cause:** The inputs reach the disk before `recent-rows` is replaced, and that file doesn't say which loads' figures it was kept under.
- **Fix:** The rows are saved with a digest of what each column scales. A start blanks each column whose digest differs, and keeps none of it from the forecast in force, since it can't tell which came first.
- **Cost:** `recent-rows` is version 2. A digest can't tell a harmless edit, such as a new id, from a restatement. So a kill within a few syncs of one withdraws a period that the forecast lacks, with an alarm.
- **Test:** `a_kill_just_after_a_load_is_restated_keeps_the_megawatts_of_its_row` in `crates/area/src/runner/tests/remembered.rs`, seen to fail without the fix. `tests/bugs/outputs/kill-revives-restated-row.py` now holds.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
