# curve-ignores-scaling-series

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A plant's sun was a series of `scaling`, and its curve was read at the saved scaling. A bus reached 1.0645 pu against
  1.06.
- **Cause:** `import` copied the curve as if it were steady.
- **Fix:** `import` refuses the pair. It also refuses a SimBench profile on a plant that was saved below its P(U) curve's top, which no test
  covers.
- **Cost:** The series must be restated as `p_mw`.
- **Test:** `a_curve_beside_a_series_that_would_rescale_it_is_refused` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with
  the fix, and only the script was seen to fail without it.
