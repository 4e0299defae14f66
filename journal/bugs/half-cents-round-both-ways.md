# half-cents-round-both-ways

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** 1.515 was paid as 1.51, and 1.725 as 1.73.
- **Cause:** Payments were worked out in floats.
- **Fix:** They are worked out in whole millionths, and half a cent is rounded up.
- **Cost:** An exact half cent in an earlier statement may rise by 0.01.
- **Test:** `half_a_cent_is_rounded_up` in `crates/ledger/tests/rules/accounts.rs`. That was written after the fix, and not seen to fail.
  The tester's script fails on `7cef2689`, and holds now.
