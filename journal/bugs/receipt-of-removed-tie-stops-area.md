# receipt-of-removed-tie-stops-area

State: fixed. Rank 2.

- **Found by:** a model tester, on the new `remove-tie`.
- **How it showed:** Once a tie was taken out of its config, an area refused its own `ties.saved.csv`, and had no summary and no outputs.
- **Cause:** The receipt was judged like new input.
- **Fix:** Its rows for other ties are passed over.
- **Cost:** None.
- **Test:** `its_own_receipt_for_a_tie_that_is_gone_stops_nothing` in `crates/area/src/runner/tests/in_force.rs`, seen to fail with the fix taken out. The tester's script holds.
