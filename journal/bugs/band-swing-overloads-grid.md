# band-swing-overloads-grid

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With the tap changer at the top of the band, an area with a Q(U) curve was 0.80 Mvar off its setpoint, and a line that was scheduled at 99% carried 103%.
- **Cause:** The summary proves that devices could hold the exchange at every voltage. The area then wrote one fixed dispatch if that kept its own limits, and the swing was in no figure that the scheduler had.
- **Fix:** [Outputs that swing past the claim get ends that undo it](../outputs-keep-claims.md). What a knee within the band leaves is added to `miss`. A fallback's swing may take the tenth that the scheduler adds to its errors.
- **Cost:** More areas have the ends' columns, and a plant that ignores them still swings. A store whose P follows the voltage grows unsure until it is read. An area with knees in reach claims a larger `miss`. If no outputs keep the claim, the nearest stand, with a warning that Northmark doesn't see.
- **Test:** `tests/bugs/schedules/band-swing-overloads-grid.py`, which fails on 0.6.0, and `crates/area/src/runner/tests/closed_loop.rs`.
