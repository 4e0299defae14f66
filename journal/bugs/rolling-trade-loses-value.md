# rolling-trade-loses-value

State: open. Rank 3.

- **Found by:** the project's own benchmarks, when they were run again for 0.6.0.
- **How it showed:** `referee rolling --days two-peaks` keeps [38 to 60%](../../docs/figures/storage.md) of the best repeating day on four ordinary areas, where the aim is 80%.
  On `rural` it keeps 0.82 with 0.4.0 and 0.5.0, 0.46 with `3ab0db88`, and 0.38 with `73cb5446` and `ae84ef1a`. Three generated radial areas of 30 buses fell from 0.68, 0.87 and 0.78 on 0.5.0 to 0.49, 0.67 and 0.28.
  No store overran, and no cycle was refused.
- **Cause:** Not isolated. One day's value is as it was, and that uses only the summary. The loop also takes each cycle's charges from `dispatch`, whose outputs became [the cheapest](../cheapest-outputs.md) before `3ab0db88`.
  So the suspect is that they leave the stores' energy in a worse place for the next summary than the blends did. A running area makes its outputs with the same code, but its loss was not measured.
- **Fix:** None. It was found after the release's code was frozen.
- **Cost:** None. Sets and outputs are safe.
- **Test:** `tests/bugs/certify/rolling-trade-loses-value.py`, an expected failure. It holds on 0.5.0.
