# unanswered-start-idles-batteries

State: open. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An area was killed after the registry had taken its start, and before it had saved that. The next process idled its battery and withdrew the running outputs until a reading came.
- **Cause:** It takes a start that its record lacks for a standby's.
- **Fix:** None yet. Counting the starts that were sent would hide a standby's start behind one that never arrived, and so overdraw a battery. The registry's view would have to show each start's token.
- **Cost:** None.
- **Test:** `tests/bugs/area/unanswered-start-idles-batteries.py`, an expected failure.
