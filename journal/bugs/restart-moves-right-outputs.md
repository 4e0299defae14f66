# restart-moves-right-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `fd6175f`. `0e0760a` has no `running.csv`, and its script holds there.
- **How it showed:** A battery held a fallback at 1.002 MW. A new forecast gave the period sun, but the outputs were still right, so they stayed, and the next summary counted on them.
  The area was killed over that summary's gate. The new process moved the battery to -0.124 MW, which left it 0.09 MWh fuller. On unchanged input, the next cycle was `failed`, with no outputs.
- **Cause:** A course that was loaded at a start had no outputs that stand. So wherever the proof's blend didn't serve, a fresh search picked any dispatch that made the exchange.
- **Fix:** A start reads back the rows of `now.csv` and `running.csv`. Each period's first search judges them on the newest input, and keeps them if they are right.
  In a period that has begun they go before the proof's blend too. The files were preferred to a saved copy, which is synced later and so can be behind them.
  The first draft searched for ever in `tests/random.rs`. Outputs that are read back have nine decimals, so a store's gain could lie exactly between two roundings, and flip with the charge that it had itself moved.
  A gain is now worked out without the charge.
- **Cost:** One or two more judgements of each period at a start. If input changed while the area was down, and the running period's outputs are still right but no longer the blend's,
  the day's files end after that period, with a warning, until the next input or schedule. Outputs that had been withdrawn before the start are sought afresh, as before.
- **Test:** `crates/area/src/runner/tests/restarts.rs`. Its first three tests were seen to fail without the fix, and the fourth guards against keeping wrong outputs. The last was seen to fail with gains as they were. The tester's script now holds.
