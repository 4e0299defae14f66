# skip-orphans-readings

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After an outage that two skips ended, three acknowledged means were missing for good.
- **Cause:** They were filed under the stuck cycle, and looked up under the one that came to cover them.
- **Fix:** A mean waits in the ledger until a cycle covers its period. Those that 0.4.0 misfiled stay out, so that the upgrade changes no
  statement.
- **Cost:** Log version 7.
- **Test:** `readings_wait_for_the_cycle_that_covers_them` in `crates/ledger/tests/rules/accounts.rs`. That was written after the fix, and
  not seen to fail. The tester's script fails on `7cef2689`, and holds now.
