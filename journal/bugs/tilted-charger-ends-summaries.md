# tilted-charger-ends-summaries

State: fixed. Rank 2.

- **Found by:** a model tester, on `eaa80820`. It came with [tilted outputs](../outputs-keep-claims.md), and 0.6.0 doesn't have it.
- **How it showed:** An area's loads followed the voltage, and its only store was a charger that nobody read. From the fourth cycle it had no summary. The warning that asks for a reading came three cycles later.
- **Cause:** The charger's P follows the voltage, which the area doesn't know, so each period adds to the doubt about its state. Only a reading ends that. The summary needs the same leeway to hold the exchange across the band, and fails before the doubt reaches the warning's threshold.
- **Not possible:** To pin the charger and declare a tolerance. The swing is 72 kVA, and a tolerance may be only 1% of the exchange, or 35.
- **Fix:** In an area with a charger, the loads' swing in P beyond what its batteries' power can undo joins `miss`, and the drift that it declares for its fallback. Outputs then keep the claim with no tilt, and no doubt grows. To leave an unread charger untilted with no such claim would have brought back [a worse bug](band-swing-overloads-grid.md).
- **Cost:** The grid keeps room for that swing, even if the charger is read.
- **What is left:** A charger is still tilted where the batteries have the power but are empty or full, and for the swing of losses or of P(U) curves. It then needs readings.
- **Test:** `tests/bugs/outputs/tilted-charger-ends-summaries.py`, seen to fail without it, and `a_charger_leaves_the_swing_to_the_grid_which_is_told_of_it` in `crates/area/src/runner/tests/closed_loop.rs`.
