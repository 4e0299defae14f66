# import-band-ignores-tap-control

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The band was about 1.00 pu where the tap controller held 1.04, and the certified export gave 1.089 pu.
- **Cause:** `import` knew only SimBench's setpoint.
- **Fix:** Continuous and discrete tap controllers of either version mark their transformers, and give the band. `validate` warns where a
  stated band leaves out their setpoint.
- **Cost:** Folders that were imported before keep their band, and get the warning.
- **Test:** `import_takes_the_band_from_the_tap_controller` in `crates/grid/tests/inputs/taps.rs`. Seen to fail without the fix.
