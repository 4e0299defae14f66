# shared-compensation-runs-taps-apart

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Unlike transformers under one compensated controller rested 11 steps apart, and one carried 147%.
- **Cause:** Only separate controllers were taken to give separate setpoints.
- **Fix:** Compensated transformers in parallel must have one impedance, and on `loading_percent` one rating.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `one_compensation_for_unlike_transformers_is_refused` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with the
  fix, and only the script was seen to fail without it.
