# standby-has-other-grid

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** Only the active scheduler had an outage, and was killed or paused. The standby put 50 MW on that line.
- **Cause:** Each scheduler read only its own folder.
- **Fix:** The inputs are [versioned in the registry](../shared-inputs.md).
- **Cost:** One more read at each gate, made beside that of the frozen state. The registry stores every version.
- **Test:** `crates/scheduler/tests/process/deliveries.rs` and `crates/flexgate/tests/drill/deliveries.rs`.
