# standby-loses-newer-input

State: fixed. Rank 1.

- **Found by:** a model tester, who checked the standby's promises under faults.
- **How it showed:** The active copy's older `outages.csv` replaced the standby's, after the standby restarted, or when the list went back to an earlier content. After a takeover, a battery that was out was told to give 0.16 MW.
- **Cause:** A file gave way if it was older than the process, or had the last shipment's bytes.
- **Fix:** Both go by the dates. The first rule stays for a standby with no journal of its own, whose files may be dated by their copying. [Some cases were left](standby-input-gives-way.md).
- **Cost:** Inputs that are restored alone, with new dates, count as deliveries.
- **Test:** `a_document_reaches_the_other_copy_from_either_and_over_a_restart`, in `crates/area/src/runner/tests/pair/numbered.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.

`stale_inputs_give_way_and_are_kept_but_a_newer_delivery_stays` once failed under load, for another cause. A reading is shipped with its age by the boot clock, and the test's stood still
while the files' clock ran. On a machine both run, so a delay only makes a shipped file seem older. That test's clocks now run, and its link takes 200 ms.
