# future-reading-voids-period

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** One reading from a clock that had jumped 15 minutes voided the 13 right ones after it.
- **Cause:** The running sum moved on to the future period, and never back.
- **Fix:** The ledger keeps the latest rows themselves, by its own time too. An earlier declaration removes those that are still over a
  minute ahead.
- **Cost:** Log version 7.
- **Test:** `a_reading_from_a_clock_that_jumped_gives_way` in `crates/agent/tests/payments.rs`. That was written after the fix, and not seen
  to fail. The tester's script fails on `7cef2689`, and holds now.
