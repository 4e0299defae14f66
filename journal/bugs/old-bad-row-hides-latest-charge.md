# old-bad-row-hides-latest-charge

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An export of a battery's last readings had one old gap, or one line twice. Its present reading was ignored, the outputs overdrew the battery, and a line carried 140% with no alarm.
- **Cause:** Any bad row of a store replaced all its good ones, whatever its time.
- **Fix:** A store's rows are ordered by time, and only the latest says whether its gauge is sound. The sound ones before it count as last good readings, also beside a row in the future. A line that is there twice is one reading.
- **Cost:** None.
- **Test:** `tests/bugs/outputs/old-bad-row-hides-latest-charge.py`, also with `--twice`.
