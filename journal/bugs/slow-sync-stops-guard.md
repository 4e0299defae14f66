# slow-sync-stops-guard

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With syncs of 8 s, outputs that loaded the line to 167% stood for 15.5 s.
- **Cause:** The guard's one loop also synced the state.
- **Fix:** Each sync, and the writing of a whole day, is a job of its own (`station/guard.rs`).
- **Cost:** On a slow disk, a kill may lose the last booking, and batteries then idle until they are read.
- **Test:** `tests/bugs/outputs/slow-sync-stops-guard.py`, which shows the bug on `0e0760a`.
