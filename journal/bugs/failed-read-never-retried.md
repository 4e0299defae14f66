# failed-read-never-retried

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One read of `outages.csv` failed for want of descriptors. It was never read again.
- **Cause:** The file's stamp was saved though the read had failed.
- **Fix:** Only a read that worked is remembered. A certificate whose read failed is read again too.
- **Cost:** None.
- **Test:** `tests/bugs/inputs/failed-read-never-retried.py`, which shows the bug on `0e0760a`. The certificate has no test.
