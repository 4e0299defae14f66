# tilted-charger-ends-summaries

State: open. Rank 2.

- **Found by:** a model tester, on `eaa80820`. It came with [tilted outputs](../outputs-keep-claims.md), and 0.6.0 doesn't have it.
- **How it showed:** An area's loads followed the voltage, and its only store was a charger that nobody read. From the fourth cycle it had no summary. The warning that asks for a reading came three cycles later.
- **Cause:** The charger's P follows the voltage, which the area doesn't know, so each period adds to the doubt about its state. Only a reading ends that. The summary needs the same leeway to hold the exchange across the band, and fails before the doubt reaches the warning's threshold.
- **Tried:** Nothing was built. If an unread charger were never tilted, the area would swing past its summary's `miss`, which is [a worse bug](band-swing-overloads-grid.md). The summary must first stop counting on such a charger to hold the exchange, and add that swing to its `miss`. An earlier warning alone would be no fix.
- **Test:** `tests/bugs/outputs/tilted-charger-ends-summaries.py`, an expected failure.
