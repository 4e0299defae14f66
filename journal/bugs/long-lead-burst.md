# long-lead-burst

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With a lead of an hour, gates after an outage stood open for 0.01 s.
- **Cause:** Only a skip caught up, and a late cycle was published.
- **Fix:** A gate stays open for a minute after its cycle opens, if that leaves the time to publish.
- **Cost:** Catching up takes a minute a cycle.
- **Test:** `tests/bugs/schedules/long-lead-burst.py`, which shows the bug on `0e0760a`. Also `a_gate_that_opens_overdue_leaves_the_areas_a_minute`, which tests new code, so it was not seen to fail.
