# worst-area-too-cautious

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** a187 of `generate --areas 380 --seed 1` keeps 0.85 of its region's largest convex part in one period. Its error is 13.9% at most, and 7.7% at the median.
  [The benchmarks'](../../docs/benchmarks.md#coverage) `city-mesh` also misses.
- **Cause:** The proof pulls four neighbouring witnesses of the boundary in by 0.12 to 0.17, and the tip towards import and most Q given is cut off by 11 MVA. Others go in by up to 0.08, and `outer` is
  up to 5 MVA beyond the true region. A blend with the centre has less loss, and so passes a ceiling. See [centres](../centres.md).
- **Fix:** In part. A tighter bound on how far a loss strays took that period from 0.870 to 0.888, and the worst error from 13.7 to 11.7%. Together with a faster tracer and summariser, they are 0.855 and 13.4%.
  [Proving again from part of the pulls](../curves-at-scale.md#without-curves) gave 0.914 and 9.2%, but even one round takes 1.7 times as long, so it was left to areas with curves. A tube for each sector was not built.
  Six other leans of the calm centre moved the day's area by −0.8 to +0.4%, and left the worst error at 13 to 19%. All ten stages of the outer bound's careful pass took 0.2 points off the median.
  With the generator's forecast errors, it then kept 0.851, with an error of 15.3% at most and 9.2% at the median.
  [A sharper test of each cell, a finer boundary and the second proof](../cautious-sets.md#a-sharper-test-of-a-cell) took those to 0.902, 11.7% and 7.7%.
- **Left:** In that period the traced witnesses themselves hold only 0.93, so no proof of them reaches 0.95. They keep margins wherever they were lately pulled. With a quarter of those margins the period kept 0.87, and with careful lanes 0.88.
- **Cost:** This area takes 1.1 to 1.5 times as long. The set is safe, and `error_mva` is true.
- **Test:** `tests/bugs/certify/worst-area-too-cautious.py`, an expected failure.
