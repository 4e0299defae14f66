# unanswered-start-idles-batteries

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An area was killed after the registry had taken its start, and before it had saved that. The next process idled its battery and withdrew the running outputs until a reading came.
- **Cause:** It took a start that its record lacked for a standby's.
- **Fix:** The record gets the start's token before that is sent. The next process repeats the start, which the registry accepts only if it is the area's last. Counting the starts that were sent would have hidden a standby's behind one that never arrived. No token is kept if the record is a copy or shows a rollback.
- **Cost:** One more sync at a live start. If that takes over 0.5 s the start goes ahead, and a kill just then still idles the batteries.
- **Test:** `tests/bugs/outputs/unanswered-start-idles-batteries.py`, and `a_quick_restart_costs_only_its_seconds_however_many_starts_the_registry_has_seen` in `crates/area/src/runner/tests/unknown.rs`.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
