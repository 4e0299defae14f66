# drill-blames-right-fallback

State: fixed. Rank 3.

- **Found by:** a drill on a strained transmission grid.
- **How it showed:** An area whose supply voltage the grid couldn't keep was put on fallback, as the manual says. The drill then reported promise 3 as broken.
- **Cause:** `needless`, in `crates/promises/src/rules/fallback.rs`, took every real summary to be usable.
- **Fix:** The record now has a dropped area's supply voltage and its stated range. Only a voltage outside that range excuses the fallback.
- **Cost:** None.
- **Test:** `an_area_that_the_grid_cannot_supply_is_on_fallback_and_breaks_no_promise`, in `crates/flexgate/tests/drill/results.rs`.
