# overdraw-paid-as-delivery

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area that drew more than its enrolled limit for 14 minutes of 15 was paid in full.
- **Cause:** Rows beyond the limits were left out, and the next row stood for their time.
- **Fix:** They count as read, even when the fallback is refused. One that is far beyond leaves its period unpaid, and counts as a miss.
  Cutting it to the limits would pay for a figure in kW.
- **Cost:** Log version 7.
- **Test:** `what_was_overdrawn_counts_and_a_wild_figure_voids_its_period` in `crates/ledger/tests/rules/accounts.rs`. That was written
  after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
