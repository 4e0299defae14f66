# rolling-trade-loses-value

State: fixed. Rank 2.

- **Found by:** the project's own benchmarks, when they were run again for 0.6.0.
- **How it showed:** `referee rolling --days two-peaks` kept 38 to 60% of the best repeating day on four ordinary areas, where the aim is 80%.
  On `rural` it keeps 0.82 with 0.4.0 and 0.5.0, 0.46 with `3ab0db88`, and 0.38 with `73cb5446` and `ae84ef1a`. Three generated radial areas of 30 buses fell from 0.68, 0.87 and 0.78 on 0.5.0 to 0.49, 0.67 and 0.28.
  No store overran, and no cycle was refused.
- **Cause:** A model tester crossed 0.5.0's summaries and outputs with 0.6.0's, which showed that the outputs lose the value. They never brought the stores level, as in [live-area-puts-off-its-trade](live-area-puts-off-its-trade.md).
- **Fix:** The same. The script's area now keeps 0.88. On six fresh areas [the mean](../../docs/figures/storage.md) is 0.772, against 0.770 on 0.5.0, and the worst is 0.014 lower.
- **Cost:** The same.
- **Test:** `tests/bugs/certify/rolling-trade-loses-value.py`, which fails on 0.6.0.
