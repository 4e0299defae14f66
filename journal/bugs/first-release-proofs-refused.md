# first-release-proofs-refused

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `check` refused 0.5 to 1% of the sound summaries that 0.1.0 made. The tester kept ten, of which `0e0760a` proves five.
- **Cause:** Those summaries have nothing to spare, and today's prover is not the tighter in every term.

  | cases | where today's proof falls short |
  | --- | --- |
  | 1022, 1164, 1178, 6198, pp158 | The fix for [old-summary-refused](old-summary-refused.md) swapped one order of a mesh's buses for another, and neither is always the tighter |
  | 1162, pp3728 | One witness is 0.025% and 0.005% past a squared current limit, after the allowances |
  | 5378 | Rounding. A fresh corner's disc reaches 0.2 VA beyond the stored one |
  | pp123, pp3269 | Edges' discs reach up to 244 and 5 kVA beyond the stored ones, and corners' 35 VA |
  | two of 2,689 fresh areas | Today's outer bound is 5 and 0.3 kVA looser at one facet |

- **Fix:** Trying both orders mended the first five. It left 17 of 2,689 fresh random areas refused, and 268 of 1,200 variants of the tester's four substations.
  The causes have nothing in common, so we gave up on tightening. We didn't try smaller cells, since many fall short at a corner, which those leave as it is. Evidence 4 was then checked by 0.1.0's own network proof and outer bound, in `crates/first-prover`, wherever
  they knew all that the day asked. No slack was added, and the second order is gone. It found every stored triangulation again bit for bit, and all of those summaries are proved. So are 1,629 that were made afterwards.
- **Cost:** About 6,100 more lines of trusted code, copied from that release. They have since been [deleted](../first-prover-deleted.md), and the verifier confirms these summaries.
- **Test:** `the_first_releases_tightest_summaries_are_proved_again` and `the_first_releases_rules_refuse_what_is_untrue` in `crates/flexgate/tests/upgrade/files.rs`. Six of the first one's seven cases failed with that release's prover switched off.
