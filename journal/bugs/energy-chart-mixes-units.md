# energy-chart-mixes-units

State: fixed. Rank 3.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** The energy chart plotted MWh on an axis of shares.
- **Cause:** It drew every further column of a summary on one axis.
- **Fix:** Each unit has its own chart.
- **Cost:** None.
- **Test:** `test_shares_and_mwh_have_a_chart_each`, in `crates/console/browser`.
