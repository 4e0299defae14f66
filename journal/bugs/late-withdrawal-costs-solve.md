# late-withdrawal-costs-solve

State: fixed. Rank 2.

- **Found by:** the third and fifth [national runs](../national-cycle.md). A model tester found how to repeat it.
- **How it showed:** With a scheduled period over 15 minutes ahead, 9 of 12 areas on one core withdrew a full summary with no new input, and the cycle was solved again.
- **Cause:** The mending of such a period queued behind first summaries. Its outputs then moved the stores on which the area's own summary rested. [Another cause](full-summary-voids-frozen-coarse.md) has its own account.
- **Fix:** That search goes before first summaries, still one at a time, and a summary waits for it for up to 5 s.
- **Cost:** After a storm, summaries start later by those searches. Mending that takes longer can still void one.
- **Test:** `tests/bugs/schedules/late-withdrawal-costs-solve.py`, which fails on 0.6.0.
