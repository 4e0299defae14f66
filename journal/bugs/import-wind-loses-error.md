# import-wind-loses-error

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An imported wind plant with a `min_p_mw` had no forecast error, and a line reached 130%.
- **Cause:** A least output made it a CHP plant, whatever its type.
- **Fix:** The type decides first, and a solar or wind plant may have a `p_min_mw`.
- **Cost:** None.
- **Test:** `a_wind_plant_with_a_least_output_is_still_wind` in `crates/grid/tests/inputs/import.rs`. Seen to fail without the fix.
