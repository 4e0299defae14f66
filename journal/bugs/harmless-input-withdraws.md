# harmless-input-withdraws

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a reading that was 0.01% off, a forecast that differed only in period 120 withdrew the summary.
- **Cause:** A summary covered a reading only with the very same parsed files.
- **Fix:** It does if its own files would give the same day (`station/cover.rs`).
- **Cost:** One more day is made for such input.
- **Test:** `a_later_forecast_and_a_slight_reading_withdraw_nothing_during_a_run_or_after_it` in `crates/area/src/runner/tests/readings.rs`, seen to fail with the fix taken out.
