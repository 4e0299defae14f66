# old-star-taps-overrated

State: fixed. Rank 1.

- **Found by:** a model tester, on `864b421`. `0e0760a` ignored the ends of the taps, and was unsafe too.
- **How it showed:** In a file of pandapower 2 with three windings and taps at the star point, a certified exchange needed a supply of 0.9575 pu at the last tap, where 0.95 was stated. With no `tap_step_degree` it needed 1.059 pu.
- **Cause:** Version 2's law for such taps was applied to the saved position alone. They were moved from there by version 3's.
- **Fix:** Taps say whether they multiply or divide their end's voltage. Version 2's at a star point multiply it, with the step turned round if it has an angle.
- **Cost:** Such sets stop where their taps really end.
- **Test:** `version_2_moves_star_point_taps_by_its_own_law` in `crates/grid/tests/inputs/taps.rs`, seen to fail without the fix.
