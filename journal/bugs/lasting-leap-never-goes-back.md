# lasting-leap-never-goes-back

State: open. Rank 2.

- **Found by:** a model tester, on `bf7c8391`.
- **How it showed:** Clocks were an hour ahead for 70 minutes. Once they were right, the next gate was 79 minutes off, with no alarm, and areas ran periods again that they had already run.
- **Cause:** The periods that were passed over had truly passed, and those of the present had been published.
- **Fix:** Only an alarm so far. Going back over published periods would give two real hours the same dates, and statements can hold only one, so that delivered energy would go unpaid. That was weighed, and not built.
- **Cost:** No new schedule for as long as the leap was.
- **Test:** `tests/bugs/cluster/lasting-leap-never-goes-back.py`, an expected failure.
