# explain-misnames-unlisted

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** For an area that `interfaces.csv` lacks, `explain` said that its summary was unusable.
- **Cause:** The registry's event knows only that the summary was passed over.
- **Fix:** `explain` reads the schedule's reason. The timeline's line is unchanged.
- **Cost:** One more read.
- **Test:** `tests/bugs/reports/explain-misnames-unlisted.py`, which failed without the fix.
