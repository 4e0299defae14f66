# worst-area-too-cautious

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** a187 of `generate --areas 380 --seed 1` keeps 0.85 of its region's largest convex part in one period. Its error is 13.9% at most, and 7.7% at the median.
  [The benchmarks'](../../docs/benchmarks.md#coverage) `city-mesh` also misses.
- **Cause:** The proof pulls four neighbouring witnesses of the boundary in by 0.12 to 0.17, and the tip towards import and most Q given is cut off by 11 MVA. Others go in by up to 0.08, and `outer` is
  up to 5 MVA beyond the true region. A blend with the centre has less loss, and so passes a ceiling. See [centres](../centres.md).
- **Fix:** In part. A tighter bound on how far a loss strays took that period from 0.870 to 0.888, and the worst error from 13.7 to 11.7%. Together with a faster tracer and summariser, they are 0.855 and 13.4%.
  [Proving again from part of the pulls](../curves-at-scale.md#without-curves) gave 0.914 and 9.2%, but even one round takes 1.7 times as long, so it is left to areas with curves. A tube for each sector was not built.
  Six other leans of the calm centre moved the day's area by −0.8 to +0.4%, and left the worst error at 13 to 19%. All ten stages of the outer bound's careful pass took 0.2 points off the median.
  What is left is the proof's test itself, which lets no entry between two ranks be positive. With the figures in that page, an exact test of a spoke would need a margin of 0.006 pu, where this one needs 0.05.
  That is a new argument for every cell, and was not tried.
- **Cost:** None. The set is safe, and `error_mva` is true.
- **Test:** `tests/bugs/certify/worst-area-too-cautious.py`, an expected failure.
