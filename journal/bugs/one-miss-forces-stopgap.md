# one-miss-forces-stopgap

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** A summary of an area of 20 MW stated a `miss` of a million. A solve of 3 s then ended in the stopgap.
- **Cause:** Nothing bounded a miss or a tolerance.
- **Fix:** A summary whose miss or tolerance is wider than the span of its enrolment is dropped before the solve, with an alarm that names it.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/one-miss-forces-stopgap.py`.
