# converted-capability-curve-lost

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A plant was told 200 Mvar where it has 60.
- **Cause:** Q limits were taken at the saved P.
- **Fix:** MATPOWER's curve is fitted inside the source's.
- **Cost:** A curve with many corners loses some range.
- **Test:** `test_a_capability_curve_stays_inside_the_sources` in `tools/convert/test_sources.py`, which failed on the earlier converter.
  See [the design](../converter.md).
