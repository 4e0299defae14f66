# silent-replica-defeats-clock-check

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** With one replica of three silent, a jump of 10 minutes dropped the running outputs.
- **Cause:** The outputs wait 0.5 s for a check, which waited 2 s for the silent replica.
- **Fix:** The check ends once most replicas agree. That replaces the stopgap by which one replica's word would do for a while.
- **Cost:** With most replicas out of reach, the outputs wait up to 0.5 s after a jump or a start.
- **Test:** `tests/bugs/outputs/silent-replica-defeats-clock-check.py`, which failed before. It holds with `--restart` too.
