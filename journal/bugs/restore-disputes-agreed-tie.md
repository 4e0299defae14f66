# restore-disputes-agreed-tie

State: open. Rank 3.

- **Found by:** a model tester.
- **How it showed:** A restore lost a switch that one neighbour had reported, and the switch back from the other. The second started first. The tie was disputed, and neither had a summary.
- **Cause:** Areas repeat their last switches in the order in which they start. A report that changes the feeder, but is dated before the last switch, disputes the tie.
- **Fix:** Not tried. The registry could order repeated switches by their dates. But the order in which they first came is lost, so a slow clock would then give the wrong feeder with no alarm.
- **Cost:** None.
- **Test:** `tests/bugs/saved/restore-disputes-agreed-tie.py`, an expected failure.
