# q-of-u-plant-outside-outer

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A plant of 4 MW and 4 MVA stood in its Q(U) curve's dead band. The real plan lay 0.354 MVA outside `outer`.
- **Cause:** `response/placing.rs` cut the plant's own range to leave room for the curve, and the plan and the bounder read that range.
- **Fix:** The day keeps both ranges, for batteries and CHP plants too. Outputs keep the cut, and `plan` and `outer` take the whole. `check` warns that such a summary of 0.4.0 understates `outer`.
- **Cost:** A column in the stored day, and a few power flows for each period whose plan passes a cut.
- **Test:** `tests/bugs/networks/q-of-u-plant-outside-outer.py`, and `a_store_on_a_q_of_u_curve_has_its_whole_power_within_outer`.
