# console-revoked-false-alarms

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A revoked console said that the registry had no leader and that no replica answered. It still served the charts that it had drawn.
- **Cause:** Any failed ping counted as silence, and charts came from a cache with no call.
- **Fix:** A replica that turns the console away counts as unseen, and one alarm names the certificate. A cached chart is served only if a ping is not denied.
- **Cost:** One ping for each chart.
- **Test:** `test_a_revoked_console_says_so_and_blames_no_replica` in `crates/console/browser/test_surroundings.py`, seen to fail without the fix. `test_a_revoked_console_serves_no_chart_that_it_has_kept` in `crates/console/browser/test_console.py` covers the charts.
