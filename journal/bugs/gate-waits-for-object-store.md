# gate-waits-for-object-store

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With the store down and a ramp in `units.csv`, no schedule came after a new case was delivered, or after a skipped
  cycle.
- **Cause:** The scheduler reads the last schedule and its inputs, whose records and files could be behind the horizon. It also listed 96
  cycles to find that schedule.
- **Fix:** The state keeps those records (`archive/lookback.rs`), and every replica and backup holds their payloads. The scheduler steps
  back one cycle at a time. A time limit was rejected, since it would lift the ramps.
- **Cost:** A snapshot has one more part. In the first cycle after an upgrade, inputs that were replaced just before it are still read from
  a store.
- **Test:** `the_last_schedule_and_its_inputs_need_no_store` in `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which failed
  before the fix. It stopped at the inputs, so its part on skips was not seen to fail. The script's `--skip` shows the scheduler's side.
