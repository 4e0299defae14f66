# archive-failure-loses-proof

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The archive was full over one gate. The proof was never archived, and was then deleted.
- **Cause:** One try, and one line in the log.
- **Fix:** The archiver tries every 2 s, and shows a `fault` meanwhile, as it does for a write that takes over 30 s. The proof stays in `state`.
- **Cost:** `state` grows while the archive can't be written.
- **Test:** `tests/bugs/inputs/archive-failure-loses-proof.py`, which shows the bug on `0e0760a`.
