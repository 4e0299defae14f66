# fresh-list-taken-for-restore

State: fixed. Rank 1.

- **Found by:** the area's seeded histories, once each event was followed by a takeover. It was not shown on the real programs.
- **How it showed:** A list that had been in force before came anew, only to a stopped standby. A shipment replaced it, with no alarm.
- **Cause:** The standby's other files had been placed less than 10 s before, and its journal didn't have that. So all passed for one restore.
- **Fix:** A list that was written clearly after the required files were placed is no part of their copy.
- **Cost:** A restore that gives new dates and [stalls before its list](slow-restore-holds-successor.md) now conflicts without its journal too.
- **Test:** `no_document_that_got_200_is_lost_or_undone`, in `crates/simulation/tests/seeds.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
