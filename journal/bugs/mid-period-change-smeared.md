# mid-period-change-smeared

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A forecast at minute 9 raised a battery's output. The next period passed for 0.325 MWh of 0.270, and the line went to 163% with no alarm.
- **Cause:** The record had one sum for each period, which was spread evenly over it.
- **Fix:** The record is a list of stretches, each from when its outputs were written. `station/desk.rs` alone writes the files of a running area, and books them.
- **Cost:** `state/followed` has format 2, and is synced after each change. Format 1 is still read. Past 200,000 entries the briefest stretches are joined.
- **Test:** `a_change_within_a_period_counts_from_then` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out. `random.rs` beside it plays seeded runs of gates, forecasts, readings, restarts and wipes against a plant that obeys the files.
