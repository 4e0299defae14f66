# dispatch-misses-exchange

State: fixed. Rank 2.

- **Found by:** a model tester, after the first list of bugs was made.
- **How it showed:** After the sun's forecast fell within its stated error, `dispatch` gave outputs that missed the exchange, and said nothing.
- **Cause:** It shared a running area's allowance for lost sun.
- **Fix:** It makes the exchange, or refuses with the period and the shortfall.
- **Cost:** Such a series is now refused.
- **Test:** `a_cloud_within_the_stated_error_breaks_no_setpoint` in `crates/summariser/tests/summaries/forecast_error.rs`, seen to fail with the fix taken out.
