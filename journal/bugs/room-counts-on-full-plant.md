# room-counts-on-full-plant

State: open. Rank 1.

- **Found by:** a model tester, on `0baabcde`.
- **How it showed:** A load pocket behind a line of 50 MVA had a large cheap plant at `Pmax`, a peaker, and an area of 80 MW with a load error of 10%. The schedule kept 1.4 MVA of room, not 8.8, and raised no alarm. With the load 10% up the line was at 110%. On 0.5.0, which kept no room, it was 113%.
- **Cause:** [Margins](../room-for-errors.md) are found before the solve, and share each miss among generators by `response` or by their ranges, whatever headroom the schedule leaves them.
- **Until it is fixed:** State a `response` for only those generators that balance the grid.
- **A fix to try:** Find the shares again at the schedule, once among the generators that can rise and once among those that can fall, and solve again where a branch lacks room, as voltages do. Most generators of a cheap dispatch are at a limit, so that would change nearly every schedule. The other way is to keep a reserve on each for its share.
- **Test:** `a_plant_with_no_headroom_takes_up_no_miss` in `crates/optimiser/tests/day/misses.rs`, an expected failure.
