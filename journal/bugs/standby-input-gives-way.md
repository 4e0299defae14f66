# standby-input-gives-way

State: fixed. Rank 1.

- **Found by:** reading the code.
- **How it showed:** It never showed. It was what the fix of [standby-loses-newer-input](standby-loses-newer-input.md) left: a delivery that only the standby had could still give way.
- **Cause:** Removals had no date, so a file that the active copy lacked went to `state/replaced` when the standby restarted. And one with the same bytes as a shipment took that shipment's older date, so the next could replace it.
- **Fix:** [Every change has a date](../standby-inputs.md), which outlasts a restart. The later stands.
- **Cost:** None.
- **Test:** `a_document_reaches_the_other_copy_from_either_and_over_a_restart`, in `crates/area/src/runner/tests/pair/numbered.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
