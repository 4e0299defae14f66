# late-forecast-with-old-bytes-ignored

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** Forecast 103 repeated 101's bytes, and came after 104. The running period kept 102's row, and the line was at 147%.
- **Cause:** The record knew a forecast's rows only by its digest.
- **Fix:** Each sheet has its revision, and is placed by that.
- **Cost:** A new entry in the area's journal. The old one is converted.
- **Test:** `a_late_forecast_means_the_megawatts_that_it_would_in_order`, and `tests/bugs/deliveries/late-forecast-with-old-bytes-ignored.py`.
