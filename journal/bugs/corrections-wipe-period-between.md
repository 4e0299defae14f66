# corrections-wipe-period-between

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** Periods 0 and 2 were mended with rows at their starts and ends. Period 1 lost its right samples, and paid 0.01 for 4.
- **Cause:** The first fix of [gateway-readings-cannot-be-corrected](gateway-readings-cannot-be-corrected.md) took any two rows at a period's ends for the whole period. But each boundary is two periods'.
- **Fix:** A period is whole if it has a row at its end and one in its own first second. Where one file has both ends, the area adds such a row as a mark. Comparing when the two were accepted wouldn't do: mending the next period sends one of them again.
- **Cost:** One more row a period, for files that span periods. One file with rows at four successive boundaries is still three means.
- **Test:** `tests/bugs/payments/corrections-wipe-period-between.py`.
