# minute-late-mean-pays-next-period

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** With means dated at minute 1, 16, 31 and 46, a period that had none was paid by the one before.
- **Cause:** A reading that was exactly a minute late both closed its own period and counted as a lone reading of the next.
- **Fix:** It counts only for its own.
- **Cost:** A lone spot value at exactly minute 1 pays nothing.
- **Test:** `a_mean_that_is_a_whole_minute_late_pays_no_other_period` in `crates/ledger/tests/rules/accounts/joins.rs`, which failed without
  the fix.
