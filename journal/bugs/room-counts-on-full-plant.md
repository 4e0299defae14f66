# room-counts-on-full-plant

State: fixed. Rank 1.

- **Found by:** a model tester, on `0baabcde`.
- **How it showed:** A load pocket behind a line of 50 MVA had a large cheap plant at `Pmax`, a peaker, and an area of 80 MW with a load error of 10%. The schedule kept 1.4 MVA of room, not 8.8, and raised no alarm. With the load 10% up the line was at 110%. On 0.5.0, which kept no room, it was 113%.
- **Cause:** [Margins](../room-for-errors.md) are found before the solve, and share each miss among generators by `response` or by their ranges, whatever headroom the schedule leaves them.
- **Fix:** Each generator gives its share only as far as its headroom, for branches and for voltages. The plans' dispatch foretells the headroom, every schedule is judged at its own, and the day is solved again only if a branch then lacks room ([the design](../room-for-errors.md#headroom)).
- **Test:** `a_plant_with_no_headroom_takes_up_no_miss` and the three after it, in `crates/optimiser/tests/day/misses.rs`.
