# lost-files-cost-standby-readings

State: fixed. Rank 2.

- **Found by:** a model tester's script, after the fix of [lost-disk-disables-standby](lost-disk-disables-standby.md).
- **How it showed:** The active machine's files vanished while its folders stayed, and it died 7 s later. The standby took over with no outputs or summary. It said `meter.csv has no reading`, and raised an alarm for a line's limit. In one run of two, the script also failed when the folders went too.
- **Cause:** The readings' loss was shipped as a removal.
- **Fix:** [A loss has no date](../standby-inputs.md), so it outdates nothing.
- **Cost:** A reading that is removed on purpose, from the active copy alone, stays on the standby until it is too old.
- **Test:** `documents_that_the_active_machine_has_lost_come_back_from_the_standby`, in `crates/area/src/runner/tests/pair.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
