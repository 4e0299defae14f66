# coverage-fell

State: fixed. Rank 3.

- **Found by:** the project's own benchmark.
- **How it showed:** At noon, `simbench-day` kept 0.951 of the largest convex set, where 0.3.0 kept 0.975 to 0.980. `city-mesh` fell from 0.973 to 0.963.
- **Cause:** Two commits, each [built beside an earlier one](../cautious-sets.md#where-coverage-fell). `45e71da1` gave a short street no node in the search, which cost `city-mesh` 0.007.
  `de0ec9c6` priced probes by their time, which cost it 0.010, and `simbench-day` 0.024. There it worsened an older fault: a hasty lane's mend moved devices behind a full line, and overloaded that by 12%. The proof then pulled the whole witness in.
- **Fix:** Short streets have their nodes again. A boundary with no poles has half the tolerance, and one with poles about four fifths. A mend moves devices behind a full line only in ways that relieve it. The two areas now keep 0.983 and 0.976.
- **Cost:** Street grids take [up to a third longer](../cautious-sets.md#what-it-all-costs). Ordinary areas take the same.
- **Test:** `tests/bugs/certify/coverage-fell.py`, and `a_mend_above_a_full_line_does_not_overload_it` in `crates/tracer/tests/tracer/haste.rs`, whose witnesses broke ratings by up to 31% without the fix.
