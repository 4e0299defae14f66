# early-buyer-rewrites-sellers-periods

State: fixed. Rank 2.

- **Found by:** a model developer, by reading.
- **How it showed:** An area was sold under 0.4.0. After the upgrade, its buyer's rows filled the seller's gaps, and replaced its means once sums could be replaced.
- **Cause:** 0.4.0 kept no dates of sales.
- **Fix:** Such a period's record names the operator at the upgrade. A statement ignores it for another operator's line.
- **Cost:** None.
- **Test:** `a_buyer_from_before_an_upgrade_changes_none_of_the_sellers_periods` in `crates/ledger/tests/rules/accounts/joins.rs`, which failed without the fix.
