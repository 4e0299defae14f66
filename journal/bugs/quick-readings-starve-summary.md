# quick-readings-starve-summary

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Readings every 2 s, within 0.01% of each other, left a slow area with no full summary in 50 s.
- **Cause:** Only a finished summary could cover a reading, so each one restarted the work.
- **Fix:** While it runs, a reading within 0.2% of a store's range changes nothing. The finished proof is then asked.
- **Cost:** None.
- **Test:** `a_later_forecast_and_a_slight_reading_withdraw_nothing_during_a_run_or_after_it` in `crates/area/src/runner/tests/readings.rs`, seen to fail with the fix taken out. The tester's script holds on a release build. It waits 30 s for a full summary, which a development build on busy cores misses.
