# restored-standby-drops-old-dated-list

State: open. Rank 1.

- **Found by:** a model developer, from [a lead](../leads-deliveries.md).
- **How it showed:** A stopped standby's folder was restored. Within 10 s, a former `outages.csv` was moved in there alone, with its old date. The standby dropped it, and after a takeover counted on a battery that was out: 124%, with no alarm. Dated at its delivery, the list counts.
- **Cause:** Files that were placed within 10 s of each other may have come in one copy (`is_part_of_copy`). An old file with an old date is what a restore brings, so it gives way to the active copy's.
- **Fix:** None was tried. The manual asks for both copies and the date of delivery. To suspect such a list would bring the hold of [slow-restore-holds-successor](slow-restore-holds-successor.md) to restores that keep dates.
- **Test:** `tests/bugs/deliveries/restored-standby-drops-old-dated-list.py`, an expected failure.
