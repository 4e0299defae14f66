# kill-revives-restated-row

State: open. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A load was restated, the forecast first, and the area was killed just after it had accepted `devices.csv`. After the restart the running period's line was at 172%, with no alarm.
- **Cause:** The inputs reach the disk before `recent-rows` is replaced, and that file doesn't say which loads' figures it was kept under.
- **Fix:** None tried yet. Save the loads' figures with the rows, and compare those in `Recall::whole`.
- **Cost:** None.
- **Test:** `tests/bugs/area/kill-revives-restated-row.py`, an expected failure.
