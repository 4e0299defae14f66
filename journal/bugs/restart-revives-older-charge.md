# restart-revives-older-charge

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** A late retry of an older `charge.csv` was passed over, but came into force at a restart. Outputs asked 0.316 MWh of 0.050.
- **Cause:** Each store's newest reading was only in memory.
- **Fix:** It is saved (`station/gauges.rs`).
- **Cost:** A sync of `state/readings` (format 1) for each new `charge.csv`, on a thread of its own. A trial has none.
- **Test:** `a_restart_does_not_bring_a_late_retry_into_force` in `crates/area/src/runner/tests/unknown.rs`, seen to fail before the fix.
