# one-spike-jams-gateway-meter

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** One sum past 1e9 had every later delivery refused.
- **Cause:** Only each part was bounded, and the sample stayed in the backlog.
- **Fix:** Such a sum is no sample.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/one-spike-jams-gateway-meter.py`, which the tester saw fail on `7cef2689`. Also
  `a_sum_that_is_no_number_holds_up_no_later_reading`, which was not run on the old code.
