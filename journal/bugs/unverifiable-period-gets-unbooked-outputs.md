# unverifiable-period-gets-unbooked-outputs

State: fixed. Rank 1.

- **Found by:** a model developer, with seed 10229 of the simulation's `--plant --rough --standby`.
- **How it showed:** After a full disk, a restart and a takeover, a passed schedule took a charger past its leeway.
- **Cause:** The registry had `unverifiable` for a cycle. The restart verified it again, failed it, and wrote the safest outputs. A successor with an older journal
  took that result to mean that the period had had none.
- **Fix:** A failed verification's outputs are dropped if `unverifiable` is the result that stands.
- **Cost:** That period holds, as it would have with no restart.
- **Test:** `a_period_whose_result_is_unverifiable_gets_no_outputs_that_a_successor_would_miss` in `crates/simulation/tests/seeds.rs` plays that seed, which failed without the fix.
