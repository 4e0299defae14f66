# listed-regulator-loses-compensation

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A compensated regulator was listed in `regulators`, as advised, and a bus reached 1.068 pu against 1.05.
- **Cause:** A listing replaced the controller's band, side and compensation.
- **Fix:** The band covers both the listing and the controller, on the controller's side.
- **Cost:** Smaller sets where the two differ.
- **Test:** `a_listed_regulator_keeps_its_compensation_and_its_own_band` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with
  the fix, and only the script was seen to fail without it.
