# buyer-reads-sellers-payments

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a sale, the area's certificate read the seller's lines and prices.
- **Cause:** An area's lines were chosen by its name alone.
- **Fix:** They must also be of its present operator.
- **Cost:** None.
- **Test:** `an_operator_gets_the_same_lines_for_the_time_that_it_ran_an_area` in `crates/registry/tests/api/statements.rs`. That was
  written after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
