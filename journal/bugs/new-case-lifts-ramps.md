# new-case-lifts-ramps

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A case had one more generator beside three like units. With a ramp of 20 MW they moved by 167 MW, and no alarm rose.
- **Cause:** A generator's last output was found only under its old bus number, and like twins were unknown once their number changed.
  Unknown meant no limit.
- **Fix:** Generators follow their buses to new numbers. The rest are matched by limits, cost, state and their row of `units.csv`, and those
  alike in all keep their order. A new one starts from `Pmin`. A case that leaves a ramp with no start is refused unless `meter.csv` gives
  one.
- **Cost:** Splitting or merging a plant needs a reading. If its rows leave `units.csv` and return within one cycle, it has only an alarm.
  Twins that are alike in all can trade their last outputs.
- **Test:** `tests/bugs/schedules/new-case-lifts-ramps.py`, also with `--busbar`, which failed without the fix. Two tests in
  `crates/scheduler/src/inputs/tests/lists.rs` were written with it.
