# fraction-spoils-whole-period

State: open. Rank 2.

- **Found by:** a model tester, on `d2a4b9e0`.
- **How it showed:** A file with both ends of a period didn't replace a gateway's wrong samples, since one row between was dated to the millisecond.
- **Cause:** `mark_whole_periods` tells a gateway's file by its fractions of a second, which is a guess.
- **Fix:** Not tried. The area knows which files a gateway sent.
- **Cost:** None yet.
- **Test:** `tests/bugs/payments/fraction-spoils-whole-period.py`, an expected failure.
