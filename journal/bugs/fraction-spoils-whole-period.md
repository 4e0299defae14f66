# fraction-spoils-whole-period

State: fixed. Rank 2.

- **Found by:** a model tester, on `d2a4b9e0`.
- **How it showed:** A file with both ends of a period didn't replace a gateway's wrong samples, since one row between was dated to the millisecond.
- **Cause:** `mark_whole_periods` took any file with fractions of a second for a gateway's.
- **Fix:** That guess is gone: a gateway's dates are to the nanosecond, so its files don't have both ends. Alone, that would make a growing file replace its own earlier rows, as one with a row at the first second already could. So a file's rows with fractions are accepted anew along with the rows that restate their period.
- **Cost:** Such rows are sent up to three times.
- **Test:** `tests/bugs/payments/fraction-spoils-whole-period.py`, which failed without the fix, and `a_period_that_is_sent_whole_replaces_samples_but_keeps_its_own_row_with_a_fraction`.
