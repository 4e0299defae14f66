# slow-sync-stops-all

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With syncs of 2.1 s on a replica that the majority needed, no schedule came in 90 s.
- **Cause:** Appends and writes were given up after 2 s. The repeats added entries, which needed syncs of their own.
- **Fix:** Appends with entries, votes and snapshots wait a minute, and so does a write while its leader is in touch. Heartbeats are a call of
  their own, which keeps 2 s. The area now follows the schedule after 10.7 s.
- **Cost:** A write whose disks hang is answered `unknown` after a minute, not 2 s. A disk that takes over a minute to sync counts as failed.
- **Test:** `slow_syncs_that_the_majority_needs_cost_only_their_time` in `crates/simulation/tests/scenarios/lasting.rs` fails with either limit put back.
