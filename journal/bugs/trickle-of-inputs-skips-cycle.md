# trickle-of-inputs-skips-cycle

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`. The fix of [third-late-change-ignored](third-late-change-ignored.md) caused it.
- **How it showed:** With no fault, another area got a forecast every 0.8 s after the gate. Every schedule was refused, and the cycle was skipped for all.
- **Cause:** Each stale summary refreezes the cycle, and the scheduler answered each refreeze with a solve that outlasted the next change.
- **Fix:** After five solves, or with a third of the time left, [the last one is amended](../late-changes.md), with no solve.
- **Cost:** An amended schedule's generators don't cover the late areas' return to their fallbacks. It lists that as their violation, and raises an alarm.
- **It came back** on busy cores, in the full CI. An edit had gained power flows that heeded no deadline, and a solve of the plans neither gave way to the stopgap nor stopped. [Both now do](../late-changes.md#slow-cores).
- **Test:** `tests/bugs/cluster/trickle-of-inputs-skips-cycle.py`, which fails on `c7389557`.
