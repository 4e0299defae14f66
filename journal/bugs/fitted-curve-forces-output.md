# fitted-curve-forces-output

State: fixed. Rank 2.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A plant's two fitted edges crossed, which forbade its low outputs.
- **Cause:** Each edge was fitted alone.
- **Fix:** They are chosen as a pair that leaves some Q at every output. A curve with no such pair is refused by name.
- **Cost:** Such a plant keeps less Q.
- **Test:** `a_fitted_curve_leaves_some_q_at_every_output` in `tools/convert/test_sources.py`, which failed without the fix.
