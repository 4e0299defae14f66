# study-keeps-mended-fallback

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** With the outage that had cut an area off removed, the study still had it on fallback. The real cycle used its summary.
- **Cause:** `study --save` wrote the schedule's bases over the frozen ones.
- **Fix:** It saves the gate as it was frozen, and each of the study's solves decides which summaries it can use.
- **Cost:** A summary that the scheduler couldn't fetch in time is used on both sides of the study, so its "before" then differs from what was published.
- **Test:** `tests/bugs/reports/study-keeps-mended-fallback.py`.
