# seller-denied-its-statement

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An operator that had sold its only area was denied its statement.
- **Cause:** Every read needed a present area.
- **Fix:** `ReadStatement` asks an operator only for a certificate that is in force.
- **Cost:** None.
- **Test:** `an_operator_gets_the_same_lines_for_the_time_that_it_ran_an_area` in `crates/registry/tests/api/statements.rs`. That was
  written after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
- **Reopened:** A seller with no area left couldn't renew its certificate. [Now it can](upgrade-denies-renewed-seller.md), as `an_operator_with_no_area_renews_and_is_denied_only_for_having_none` in `crates/flexgate/tests/replicas/renewal.rs` shows.
