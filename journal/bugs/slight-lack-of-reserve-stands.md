# slight-lack-of-reserve-stands

State: fixed. Rank 3.

- **Found by:** a tester (a model), on 2 of 12 grids with tight ramps.
- **How it showed:** The first cycle published the plans, with up to 0.28 MW of reserve missing for five contingencies. They were named, and the next cycle secured them.
- **Cause:** With ramps, the plans are solved before their guards are exact. They could then look cheaper than any secure schedule, or stand because the whole day's steps broke down.
- **Fix:** A schedule that costs less than the bound gives way. One that is left with a surprise is solved again with the areas held. Both grids are now secure.
- **Cost:** Up to four more solves of the grid. The second grid's steps still break down, so its first cycle saves nothing.
- **Test:** `plans_that_cost_less_than_the_bound_under_newer_guards_give_way` in `crates/optimiser/src/incumbent.rs` fails without the fix's first half. We have none for the second. The tester's two grids were run again, and not kept.
