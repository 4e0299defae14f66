# import-simbench-controllers

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A SimBench grid with controllers made from its profiles was refused.
- **Cause:** Two series for one figure were always refused.
- **Fix:** A controller replaces a profile, and a series of `scaling` multiplies one of power. A series of `scaling` beside a profile is
  still refused, since pandapower would run only the former.
- **Cost:** None.
- **Test:** `a_controller_replaces_a_profile_and_a_series_of_scaling_multiplies_one_of_power` in `crates/grid/tests/inputs/import.rs`. Seen
  to fail without the fix.
