# backfill-skips-edge-periods

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A file that filled a gap got 200, but the periods at the gap's ends kept the mean of their few live readings, and paid
  0.
- **Cause:** The ledger kept one running sum, and took late rows only for a period with none.
- **Fix:** The area sends all of a mended period's rows again, and [one rule](../meter-readings.md) makes its mean. That of the most rows
  stands.
- **Cost:** Log version 7. Late rows change earlier statements. Periods that were metered before the upgrade keep their figures.
- **Test:** `statements_show_the_integral_of_the_accepted_rows` in `crates/agent/tests/payments.rs`. That was written after the fix, and not
  seen to fail. The tester's script fails on `7cef2689`, and holds now.
