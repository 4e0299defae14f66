# wind-curve-loses-all-q

State: fixed. Rank 3.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A wind farm with no Q below a tenth of its output got none at any output, in silence.
- **Cause:** A case's region of P and Q is convex. One that has no width over a stretch of P has none anywhere, so only the silence can be mended.
- **Fix:** The converter names each plant that keeps under half of its curve.
- **Cost:** None.
- **Test:** `test_a_plant_that_loses_most_of_its_curve_is_named` in `tools/convert/test_sources.py`, which failed without the fix.
