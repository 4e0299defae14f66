# dead-area-hides-avoidable-overload

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Beside an area on a dead bus, a path was left at 130% with the plant that relieves it off, as `optimal`.
- **Cause:** A strict solve's schedule stands only if it gains 1% of the period's whole penalty, and the proof is of the same sum.
- **Fix:** A held area on a dead bus is left out of the solve, as the bus's own load is. Dispatches are compared limit by limit: a gain counts
  from 1% of the smallest violation that it lessens. So do the further starts, and the solves that are repeated for security or margins.
- **Cost:** `cost` and `penalty` no longer count such an area. Its violation is still listed. A gain under a hundred-thousandth of a period's violations is still rounding.
- **Test:** Its script, and `an_islands_shortfall_or_a_spurs_overload_hides_no_overload_that_can_be_avoided` in `crates/optimiser/tests/day/by_hand.rs`.
