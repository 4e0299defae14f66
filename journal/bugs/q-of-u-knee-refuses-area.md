# q-of-u-knee-refuses-area

State: open. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** An area with a Q(U) plant gets no summary, though a power flow finds it feasible.
- **Cause:** A knee anywhere in the band is taken to bend the exchange as much as one in its middle.
- **Fix:** In part. [The last resort](../appeals.md) takes the gap's real peak, and gives sets with a battery of 0.3 and 0.25 Mvar. It gives none at 0.2, though 0.122 holds the exchange.
  A radial network, or one with a few rings, now has [the proof by comparison networks](../comparison.md), whose error is a box in each of up to eight slices of the band. That gives the set at 0.2.
  In a street grid, or with a P(U) curve, the error is still a disc, where the gap is all in Q.
- **Cost:** See [appeals](../appeals.md#what-it-costs).
- **A fix that was undone:** [One change](../curves-swing.md) made its script hold, but let other areas' rows miss their setpoints.
- **Test:** `a_knee_near_an_end_of_the_band_leaves_a_set_that_is_made_at_every_voltage`. The script's 0.3 Mvar was refused without the fix. It now has 0.2, which the last resort alone refused.
- **Still open:** A street grid, or an area with P(U), is refused as before. `tests/bugs/certify/q-of-u-knee-refuses-area.py --p-of-u` shows that, as an expected failure.
