# orders-use-up-refreezes

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After two holds, a cycle's first withdrawal was ignored.
- **Cause:** Orders and withdrawals shared one count.
- **Fix:** Neither is counted now: see [third-late-change-ignored](third-late-change-ignored.md).
- **Cost:** Log version 7.
- **Test:** `crates/ledger/tests/rules/transcripts/withdrawal_after_orders.txt`. That was written after the fix, and not seen to fail. The
  tester's script fails on `7cef2689`, and holds now.
