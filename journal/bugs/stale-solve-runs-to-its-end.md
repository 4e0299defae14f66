# stale-solve-runs-to-its-end

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093` with 3,800 areas.
- **How it showed:** An area withdrew 0.7 s after the gate, and the stale solve ran for 29 s before the registry refused it. A standby could stay one solve behind for the whole cycle.
- **Cause:** A scheduler learnt of a late withdrawal only when it tried to publish.
- **Fix:** The task that follows the fleet tells the gate's solve. If a frozen summary is lost, the scheduler has the cycle frozen again and starts over. A dropped solve counts among the five. Only the first two may be dropped, and only in the first eighth of the time, since a trickle of withdrawals must still leave [a schedule to edit](../late-changes.md).
- **Cost:** The next solve can't go on from a dropped one, so dropping one that was nearly done can cost time. Late orders and switches are still learnt of only when publishing.
- **Test:** `tests/bugs/schedules/stale-solve-runs-to-its-end.py`. The stale solve took 4.1 s without the fix, and under 0.1 s with it.
