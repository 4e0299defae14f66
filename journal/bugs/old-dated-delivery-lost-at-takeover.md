# old-dated-delivery-lost-at-takeover

State: fixed. Rank 1.

- **Found by:** the independent fault checker, in 6 of 6 cases. No release has it.
- **How it showed:** An outage that had kept an earlier date, as by `mv` or `rsync -t`, reached the active copy alone. After a takeover the area ran on the list from before it, and used the battery that was out, with no alarm.
- **Cause:** A change was dated by its file's stamp, or else a microsecond after the last. The standby had got that last one a little later, so its old file seemed the newer.
- **Fix:** Each copy notes when each file was put in its folder. If a running copy gets other bytes that are stamped before the last change, it dates them by their arrival. Found at a start, such a file is a restored one, and keeps its old date.
- **Cost:** To restore the inputs of a *running* copy is to deliver them. A stamp that is after the copy's last change is still believed, so a delivery to the standby alone, between a file's making and its arrival, [outranks it](prepared-file-loses-to-standby.md).
- **Test:** `a_former_list_with_its_old_date_counts_though_it_reaches_only_a_standby_just_restored` and the next, in `crates/area/src/runner/tests/pair/numbered.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
