# raw-rate-b-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A RAW line with only a RATEB of 100 was converted with no limit, and got 150 MW.
- **Cause:** The converter read only RATEA and RATEC.
- **Fix:** With no RATEA, the lesser of the other two becomes `rateA`, for switching devices too.
- **Cost:** None.
- **Test:** `test_a_raw_line_with_no_rate_a_keeps_the_lesser_of_its_others` in `tools/convert`, and `tests/bugs/converter/raw-rate-b-dropped.py`.
