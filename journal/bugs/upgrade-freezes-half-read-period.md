# upgrade-freezes-half-read-period

State: open. Rank 2.

- **Found by:** a model tester. 0.4.0 has it too.
- **How it showed:** A period had two of its readings under 0.4.0. After the upgrade, the rest got 200 but didn't count, so it paid 0.01 for 3.47.
- **Cause:** Only sums are known of such periods, and they keep their mean.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/payments/upgrade-freezes-half-read-period.py`, an expected failure that needs the program of 0.4.0.
