# export-limit-refuses-curve-plant

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A flexible park on a cos φ(P) curve, in an area that may export 1 MW, got no summary.
- **Cause:** Plants were held below a knee only for voltages and currents.
- **Fix:** Limits on the exchange now cap plants too, in P and in Q, by the flow that was already run for the network's limits. That flow also has the curve's own error.
  An earlier fix, in `3d611016`, ran flows of its own for each side and period. On 3,000 buses wrong outputs then stood for 4.5 s where 3 s is promised, so it was undone.
- **Cost:** Stores count as idle, so a battery that could absorb the surplus no longer keeps a plant on its top stretch.
- **Test:** Its script. `removed-list-acts-after-three-seconds` guards the delay.
