# copied-export-drops-outage

State: open. Rank 1.

- **Found by:** a model tester.
- **How it showed:** `cp export/* input/` brought an outage that had been listed once before. It was not applied, with an alarm, and the schedule put 46 MW on the dead line. 0.4.0 applies it.
- **Cause:** The fix of `restored-folder-undoes-delivery` took any folder whose required files were all written in place for a restore.
- **Fix:** A scheduler [marks its folder](../folder-evidence.md). A restore spoils the mark, and an export doesn't.
- **Cost:** One more file in the folder. A file that the folder had before its first mark is [still doubted](markless-backup-undoes-outage.md) in such an export.
- **Test:** `tests/bugs/deliveries/copied-export-drops-outage.py`, and `a_whole_export_is_a_delivery_and_a_whole_restore_is_not` in `crates/scheduler/src/deliveries/desk/tests.rs`.
- **Left:** A list that the folder held before its first mark is still doubted. A model tester's `tests/bugs/deliveries/copied-export-drops-first-outage.py` is an expected failure.
