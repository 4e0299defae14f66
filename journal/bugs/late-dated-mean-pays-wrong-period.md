# late-dated-mean-pays-wrong-period

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Means that were dated one second late were each paid in the next period.
- **Cause:** A period's last reading was stretched to its end, and the next reading had no share in it.
- **Fix:** The first reading after a period closes it, if it is within 16 minutes of the one before. A lone reading in a period's first
  minute gives it no mean.
- **Cost:** Log version 7. A late mean that follows a missing one is not counted, since it looks like a spot value after a gap.
- **Test:** `a_mean_that_is_dated_late_counts_for_its_own_period` in `crates/ledger/tests/rules/accounts.rs`. That was written after the
  fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
