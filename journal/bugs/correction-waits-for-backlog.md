# correction-waits-for-backlog

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead: a run with a meter file of 30,000 rows timed out.
- **How it showed:** With a growing file of that length, a run of five corrections had not ended after 400 s. Each is given 90 s to reach the statement.
- **Cause:** Rows went oldest first, 2,400 at a time, with [a pause that tripled](corrections-wait-ever-longer.md). The latest periods came last.
- **Fix:** The highest revision goes first, and within it the latest date.
- **Cost:** None.
- **Test:** `tests/bugs/payments/restart-sends-growing-file-twice.py --long`, and `a_correction_goes_before_a_backlog` in `crates/agent/tests/payments.rs`.

We first guessed that such a file used up the area's writes. But with a reading every half second, 0.5.0 sent all of it and logged no refusal.
