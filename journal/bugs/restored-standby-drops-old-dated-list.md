# restored-standby-drops-old-dated-list

State: fixed. Rank 1.

- **Found by:** a model developer, from [a lead](../leads-deliveries.md).
- **How it showed:** A stopped standby's folder was restored. Within 10 s, a former `outages.csv` was moved in there alone, with its old date. The standby dropped it, and after a takeover counted on a battery that was out: 124%, with no alarm. Dated at its delivery, the list counted.
- **Cause:** Files that were placed within 10 s of each other may have come in one copy. An old file with an old date is what a restore brings, so it gave way to the active copy's. To suspect such a list would have brought the hold of [slow-restore-holds-successor](slow-restore-holds-successor.md) to restores that keep dates.
- **Fix:** [The copies exchange numbered documents](../pair-documents.md). A list that is sent anew has a higher revision, and no date is read. The active copy now gets it too, before any takeover.
- **Cost:** A feed that writes to the folder must number its files.
- **Test:** `tests/bugs/deliveries/restored-standby-drops-old-dated-list.py`, and `a_former_list_with_its_old_date_counts_though_it_reaches_only_a_standby_just_restored` in `crates/area/src/runner/tests/pair/numbered.rs`.
