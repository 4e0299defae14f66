# seller-denied-its-statement

State: open. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An operator that had sold its only area was denied its statement.
- **Cause:** Every read needed a present area.
- **Fix:** `ReadStatement` asks an operator only for a certificate that is in force. `Renew` still needs an area, so that access ends with
  the certificate.
- **Cost:** None.
- **Test:** `an_operator_gets_the_same_lines_for_the_time_that_it_ran_an_area` in `crates/registry/tests/api/statements.rs`. That was
  written after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
- **Reopened:** A seller with no area left can't renew its certificate. No test shows that case yet.
