# import-rescales-plant-forecast

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A later forecast of 1 MW was read as 3 MW, and a line carried 120%.
- **Cause:** `import` divided a series by its peak, and kept the column's name.
- **Fix:** The name has the divisor, as in `wind_share_of_4_mw`, and a note says so. A plant's `sn_mva` is the divisor where it has one.
- **Cost:** A folder that was imported earlier needs `devices.csv` from the same import as its next `profiles.csv`.
- **Test:** `a_forecast_on_another_scale_than_the_imported_one_is_refused` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written
  with the fix, and only the script was seen to fail without it.
