# study-takes-later-limits

State: fixed. Rank 2.

- **Found by:** a developer (a model), from a model tester's lead.
- **How it showed:** A study put an area on fallback, though the cycle that it solves had used its summary.
- **Cause:** `study --save` took the limits of the area's present enrolment, which had been narrowed since.
- **Fix:** A summary that its gate used is saved with no limits.
- **Cost:** None.
- **Test:** Its script.
