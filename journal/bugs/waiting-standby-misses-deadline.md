# waiting-standby-misses-deadline

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** With `standby_waits`, the active scheduler was killed on a day that needs the stopgap, and the cycle was skipped.
- **Cause:** The standby worked out its time before it waited, so its stopgap was due after the deadline.
- **Fix:** It does so when it begins to solve.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/waiting-standby-misses-deadline.py`, which fails on `215113ca`.
