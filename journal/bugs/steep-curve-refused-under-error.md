# steep-curve-refused-under-error

State: fixed. Rank 3.

- **Found by:** a model developer, who put a test's Q(P) curve back to the slope from which it had been halved.
- **How it showed:** A plant of 2 MW absorbs 1.2 Mvar at full power and none at 1.6 MW. With a solar error of 20%, its area is refused for the current in its cable of 3 MVA.
  Newton's method finds every limit kept under any such cloud, which only relieves the cable.
- **Cause:** `Day::swings` takes the Q that a shortfall moves as the radius of a disc, so the proof must also allow for 1.2 MVA more along the flow.
- **Fix:** A period says how much of each radius is Q that can only move one way, and the verifier's last resort takes that as a segment. The fast prover is as it was, and appeals.
  A new forecast no longer counts as foreseen because it fits that part of the disc in another direction. The first area is now certified.
  Of 24 like it, with 1 to 1.4 Mvar either way and a battery of 6 Mvar, 5 were still refused. An appeal gave up on any limit that the disc missed by over a quarter of its square. It now goes on up to the whole square, and none is refused.
- **Tried:** [Leaving that Q out of the tracer's reserves](../alternatives/reserves-spare-one-way-q.patch) made it 8. Most appeals then failed at the battery's branch, where the disc still guides the pulls.
  We wrongly concluded that the fast prover needs the direction too.
- **Cost:** Such an area takes the verifier's time. Where a curve's bus moves beyond its stated errors, outputs are now proved with full room, as at any other bus.
- **Test:** In `crates/summariser/tests/summaries/curves.rs`, `a_steep_curve_that_is_safe_under_any_cloud_is_not_refused` fails on `c118aa5a`.
  `limits_hold_under_any_cloud_whichever_way_a_steep_curve_goes` uses Newton's method, and finds a broken limit if the segment is turned round. `no_steep_curve_is_refused_beside_a_large_battery` fails on 0.5.0.
