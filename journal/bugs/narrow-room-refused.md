# narrow-room-refused

State: open. Rank 2.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** One of 380 areas was refused for a lower voltage limit that its plan keeps by 0.00033 pu, with every load's error of 8% pointing the worst way.
- **Cause:** A sweep lets each error point the worst way for every branch in turn. Over that bus's 42 branches, Σ|z| in place of |Σz| alone takes about 0.00022 pu. The bounds on the losses presumably take the rest.
- **Fix:** In part. The verifier sweeps from the bus outwards, and [an appeal to it](../appeals.md) certifies such a feeder.
  **What is left:** that sweep gains nothing inside a mesh, and a large area with many such periods runs out of its appeals' budget. The proof by comparison networks has the whole shared impedance in a mesh, but serves only areas with curves.
- **Tried:** An appeal that fails went on to comparison networks, under [lower ratings](../comparison-in-rings.md#lower-ratings). The script's ring was then certified with 0.0005 pu to spare, where it takes 0.0007, but not with 0.0004.
  Tried on trees too, it mended none of [six refused areas](rooftops-refuse-area.md), and the slow refusals took two or three times as long. So it wasn't kept: `alternatives/appeal-compares-loops.patch`.
- **Cost:** See [appeals](../appeals.md#what-it-costs).
- **Test:** `last_resort.rs` in the summariser's tests. The script's feeder of 42 branches was refused without the appeal, and is now its control. The script makes a ring of it, as an expected failure.
