# worst-area-too-cautious

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** a187 of `generate --areas 380 --seed 1` keeps 0.85 of its region's largest convex part in one period. Its error is 13.9% at most, and 7.9% at the median.
- **Cause:** No centre has safe blends with every witness there, so the proof pulls those in. See [centres](../centres.md).
- **Fix:** None was tried. The set is safe, and `error_mva` is true.
- **Test:** `tests/bugs/sets/worst-area-too-cautious.py`, an expected failure.
