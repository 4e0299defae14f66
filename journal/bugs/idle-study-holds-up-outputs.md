# idle-study-holds-up-outputs

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Beside eight busy processes on its core, a scheduler wrote a cycle's files 10 to 16 s after the schedule, in place of 1.2.
- **Cause:** It first waits for the last cycle's cancelled reactive study, whose thread has the lowest priority.
- **Fix:** The study only returns its file's bytes, so it can be left behind. The files then came 1.2 s after the schedule, against 8.5 s.
- **Test:** `tests/bugs/gateway/idle-study-holds-up-outputs.py`.
