# gateway-drops-oldest-samples

State: fixed. Rank 2.

- **Found by:** a model tester, by reading.
- **How it showed:** After an area was down for a day, its gateway sent nothing of the first 13 hours, which hold the paid periods.
- **Cause:** It kept the newest 4,000 samples.
- **Fix:** It makes room by joining a period's samples into their mean, which lasts for about 20 days. Until it has learnt the time it keeps 100,000, which the first fix missed. Beyond either, it drops from the middle.
- **Cost:** Up to 4 MB for an area that it has never reached.
- **Test:** `an_area_that_was_down_for_a_day_gets_every_periods_mean` in `crates/gateway/src/tests/inputs.rs`, which failed without the fix.
