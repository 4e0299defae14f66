# tight-ramps-break-solve

State: fixed. Rank 2.

- **Found by:** a tester (a model), on one small grid with contingencies and a tight ramp on every plant. Seeded days of that kind then showed how common it was.
- **How it showed:** The steps went to NaN. Of 60 seeded days, 15 or more were published as `unproven`, with violations that could be avoided.
- **Cause:** A period's matrix is sound if it has the right number of negative eigenvalues, which are counted by the signs of each pivot's minors. The port of a DC line, or of a generator that is out, had minors of zero, so two went uncounted.
  A period that bent the wrong way then passed undamped, and the ramps' band, which must be positive definite, overflowed. On the tester's grid a guard that had been fitted again also jammed its period for 30 steps.
- **Fix:** Each port gives by 10⁻¹⁴, which alone mends all 60. A short step leaves no product under a tenth of the barrier, which alone mends the tester's grid, but few of the 60.
- **Cost:** None seen.
- **Test:** `with_tight_ramps_on_every_plant_no_solve_breaks_down`, in `crates/optimiser/tests/day/secure.rs`.
