# old-backup-outranks-newer-inputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A standby was restored by `cp -r` from an old backup, and its list outranked an outage: 124%.
- **Cause:** One saved file that had kept its date passed for proof that the folder had.
- **Fix:** In [the delivery log](../deliveries.md), a file that came together with all the others is part of a copy, and keeps its place.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/old-backup-outranks-newer-inputs.py`.
