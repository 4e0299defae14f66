# abandoned-put-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A `PUT` to a paused copy timed out, and the other copy got the correction. When the first woke, the payment went from 4 to 0, with no alarm.
- **Cause:** Readings were exempt from the test that their sender still waits, and were dated when they were read.
- **Fix:** Such a meter file never comes into force. Its rows are kept, [each as old as its own date](../meter-readings.md#which-row-stands), so they only fill gaps.
- **Cost:** 10 ms for each `PUT` of `meter.csv`. A sender that never waits for its answer no longer moves the fallback.
- **Test:** `tests/bugs/payments/abandoned-put-undoes-meter-correction.py`, which fails on `215113ca`.
