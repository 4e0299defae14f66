# whole-export-over-restart-drops-outage

State: open. Rank 2.

- **Found by:** a model tester, as a case that the fix of [scheduler-restart-drops-outage](scheduler-restart-drops-outage.md) left.
- **How it showed:** A list that had been in force before came again while both schedulers were stopped. It was not applied, with an alarm: 46 MW on the dead line.
- **Cause:** A start applies no former content. A restore that leaves out the folder's mark gives the very same files.
- **Fix:** None. One that trusted the mark was undone, since it [lost an outage with no alarm](markless-backup-undoes-outage.md). Deliver the list again once a scheduler runs.
- **Test:** `tests/bugs/deliveries/whole-export-over-restart-drops-outage.py`, an expected failure.
