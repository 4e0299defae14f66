# curves-shrink-weak-sets

State: open. Rank 3.

- **Found by:** its developer, on generated areas with Q(U) on half of the solar plants.
- **How it showed:** Against the same area with no curves, a set keeps 30 to 85% of its area on weak feeders or long mains, and from under 1% to 65% in a street grid. Such areas take 2 to 20 times as long. Steep curves behind a loop may have no proof.
- **Cause:** The bounds on [the gaps](../../docs/internals/responses.md#the-gap). With those left out, the weak networks keep 92 to 100%. In a street grid, the feedback inside the mesh has no sign.
- **Fix:** In part. Rings went from under 26% to over 91%, and weak networks about doubled. See [the journal](../curves-at-scale.md).
  We then tried more proofs, each from part of the last one's pulls. None gained in general, so none was kept. Each figure is one period of 600 buses:

  | proofs, and the share of the first pull | the script's area | four other weak ones | four with long mains |
  | --- | --- | --- | --- |
  | Two, a half, as now | 63% | 86, 86, 92, 14% | 57, 62, 35, 47% |
  | Four or five, a half | 68% | 87, 89, 92, 16% | 57, 63, 27, 47% |
  | Two, a fifth | 69% | 86, 88, 90, 15% | 45, 41, 24, 48% |
  | Four, a fifth | 81% | 86, 86, 92, 15% | 56, 65, 26, 48% |

  Fourteen proofs gave the script's area 78%, and an eighth of the tolerance 63%. A street grid kept 5% with up to eight proofs. So the bounds themselves must change.
  [The proof by comparison networks](../comparison-prover.md) did that for trees and [rings](../comparison-in-rings.md). SimBench's grids keep at least 0.78 of their true area, where the worst kept 0.20.
  **What is left:** street grids and areas with P(U) keep the old bounds, and the script's area misses its mark.
- **Cost:** None.
- **Test:** `many_curves_behind_loops_or_on_weak_feeders_leave_much_of_a_set` in `crates/summariser/tests/summaries/responses.rs` keeps what was gained. What is left is in `tests/bugs/certify/curves-shrink-weak-sets.py`, an expected failure. It asks the 88% that the Rust test asks of rings. Its area keeps 76%, up from 62%, and was the worst of three seeds tried. How much the curves truly cost there was not measured.
