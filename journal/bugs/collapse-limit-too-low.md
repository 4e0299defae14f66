# collapse-limit-too-low

State: fixed. Rank 3.

- **Found by:** its developer (a model), who put it at [up to 20%](../contingencies.md).
- **How it showed:** Over two weak lines, a schedule sends 107 MW of cheap power, though 121 MW still leave a power flow after either trips.
- **Cause:** The limit was where chord steps ended, which is short of the collapse. It took half of a cut to be enough, which suits only two lines. And it held the voltages where they happened to be.
- **Fix:** The first limit comes from bisecting, by Newton's method, for the share of all injections that outlasts the trip. It allows for voltages that can rise, and makes the solve raise them.
  If the trip collapses again, the old, ample limit follows. It sends 116 MW. Bisecting alone gave 104, which is how we found the voltages' part.
- **Cost:** Six more power flows for each new collapse. A trip that loses a generator, a DC line or a bus still gets the ample limit.
- **Test:** Its script, and `a_limit_against_collapse_keeps_nine_tenths_of_what_any_number_of_lines_can_carry` in `crates/optimiser/tests/day/hopeless.rs`.
