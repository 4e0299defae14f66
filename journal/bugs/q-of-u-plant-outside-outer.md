# q-of-u-plant-outside-outer

State: open. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A plant of 4 MW and 4 MVA stood in its Q(U) curve's dead band. The real plan lay 0.354 MVA outside `outer`.
- **Cause:** `response/placing.rs` cuts the plant's own range to leave room for the curve, and the plan and the bounder read that range.
- **Fix:** None was tried. The day needs both ranges, in its stored form too. The caps of `knees.rs` bind only the set, and here all outputs
  must keep the cut.
- **Cost:** None.
- **Test:** `tests/bugs/networks/q-of-u-plant-outside-outer.py`, an expected failure.
