# unsaved-proof-no-fault

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With a full `state` there was no summary, but `/health` was 200.
- **Cause:** The loops that retry only logged.
- **Fix:** A proof, the status, the inputs and the archive each set `fault` while they can't be written.
- **Cost:** None.
- **Test:** `tests/bugs/inputs/unsaved-proof-no-fault.py`, which shows the bug on `0e0760a`.
