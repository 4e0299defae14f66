# rolling-restart-blocks-correction

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** Each copy had missed some of a period's rows. Both answered 200 to a correction, which didn't count.
- **Cause:** Either copy's mean had fewer rows than the one that the registry had joined.
- **Fix:** The archive keeps every row, and a statement joins those of a reopened period ([the design](../meter-readings.md)).
- **Cost:** The archive holds each reading, and a statement reads those around a reopened period.
- **Test:** `tests/bugs/payments/rolling-restart-blocks-correction.py`, which failed without the fix.
