# leap-schedule-outlives-skip

State: fixed. Rank 1.

- **Found by:** a model tester, on `bf7c8391`.
- **How it showed:** A period was published during a leap, and skipped when it really came. The statement showed the leap's schedule, and lost the real reading.
- **Cause:** After [going back](../going-back.md), any schedule outranked a later skip.
- **Fix:** The later cycle stands, unless it has neither a schedule nor a reading, and the earlier has a reading.
- **Cost:** None.
- **Test:** `tests/bugs/cluster/leap-schedule-outlives-skip.py`, which failed before.
