# curve-lowers-least-output

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A CHP plant with a least output of 2 MW was told 1.886.
- **Cause:** Making room for its curve cut both ends of its range.
- **Fix:** One last pass refuses any plant whose least output was lowered, whatever lowered it.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `no_curve_lowers_a_least_output` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with the fix, and only the script
  was seen to fail without it.
