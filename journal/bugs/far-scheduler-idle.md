# far-scheduler-idle

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Behind a round trip of over 400 ms, a scheduler closed no gate and logged nothing.
- **Cause:** Each ping was given up after 400 ms, so it never learned the time.
- **Fix:** It waits three times as long as the last ping took, up to 5 s, and warns while it has no time.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/far-scheduler-idle.py`, which shows the bug on `0e0760a`.
