# copied-export-drops-outage

State: open. Rank 1.

- **Found by:** a model tester.
- **How it showed:** `cp export/* input/` brought an outage that had been listed once before. It was not applied, with an alarm, and the schedule put 46 MW on the dead line. 0.4.0 applies it.
- **Cause:** The fix of `restored-folder-undoes-delivery` can't tell that from an old folder's restore.
- **Fix:** None. That fix stays, since the bug before it lost an outage with no alarm.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/copied-export-drops-outage.py`, an expected failure.
