# fixed-export-refused

State: fixed. Rank 2.

- **Found by:** a model tester, with its own generator.
- **How it showed:** Four of 36 areas were refused at noon, though the worst stated errors seemed to take a branch that exports fixed generation to only 94 to 99% of its rating.
- **Cause:** We had blamed one loose bound, and there were three. Their sizes are in squared shares of the rating, at the branch that reaches 94%.

  | loose bound | size |
  | --- | --- |
  | A flow inside a lateral took all that the voltages do to the whole lateral's losses. Here that was a 50 kVA transformer among over 130 buses | 0.13 |
  | Its voltage took the fall of the lateral's worst bus | 0.006 |
  | It took the plants' whole output together with the fall that their shortfall would cause | 0.005 |

- **Fix:** Each is now the rating's own, and the verifier has the third too. That area certifies. Another was rightly refused: half an hour later its worst error reaches 100.8%.
  The last two reach 99.1 and 99.4%, and are still refused: the proof needs about 2% of a rating at their errors of 7 to 9% and 17 to 21%. That is the loads' error, whose flow and voltage are still
  bounded apart, and the losses of both errors, which have no sign. Keeping a shortfall's direction through those losses gains 0.003 to 0.008
  ([the patch](../alternatives/shortfall-keeps-its-direction.patch)), where those two lack 0.016 and 0.018.
- **Cost:** A rating with a shortfall below it is judged twice.
- **Test:** `fixed_generation_may_export_nearly_all_that_its_cable_carries` and `a_small_branch_leaves_no_room_for_the_losses_beside_it`, in `crates/summariser/tests/summaries/forecast_error.rs`.
  The build before the fix refused both of their areas.
- **Reopened:** Model testers showed on `7cef2689` that the fix left a case at 96%. [An appeal to the verifier](../appeals.md) now bounds a flow and its voltage together.
  Its script in `tests/bugs` failed without that, and `last_resort.rs` in the summariser's tests has 99% and 100.1%. Where an appeal can't help, any limit may still be [too near](narrow-room-refused.md).
