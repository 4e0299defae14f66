# series-hides-rising-load

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A capacitor behind a regulator, given as a load with a series, made the taps hunt past a limit.
- **Cause:** The check read the sign of the rating, and `import` puts the sign in the profile.
- **Fix:** Each period is checked, for P and Q apart, over all the loads behind each regulator.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `a_profile_hides_no_load_that_rises_behind_a_regulator` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with the
  fix, and only the script was seen to fail without it.
