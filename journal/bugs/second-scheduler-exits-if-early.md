# second-scheduler-exits-if-early

State: fixed. Rank 3.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A scheduler with an empty folder exited if the registry had no inputs yet.
- **Cause:** It asked the registry only once.
- **Fix:** With no files at all it waits, with an alarm. It still exits if it has files that are unusable.
- **Cost:** An empty folder that was named by mistake shows as an alarm, and no longer as an exit.
- **Test:** `tests/bugs/schedules/second-scheduler-exits-if-early.py`.
