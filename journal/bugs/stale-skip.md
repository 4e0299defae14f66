# stale-skip

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a registry outage of 16 minutes, the next gate stood open for 0.3 s.
- **Cause:** The skip was worked out at the deadline, and repeated unchanged.
- **Fix:** Each try waits for the registry, works it out anew, and lasts 3 s at most.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/stale-skip.py`, which shows the bug on `0e0760a`. It now keeps the cycle unpublished by a short forecast, not by a slow solve.
