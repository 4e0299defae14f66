# lost-disk-disables-standby

State: fixed. Rank 2.

- **Found by:** a model tester, who checked the standby's promises under faults.
- **How it showed:** The active machine's files vanished a second before it died. The standby took over with no outputs or summary, and a line went to 120%.
- **Cause:** Every refusal was shipped, even that of a file which was missing on that machine alone.
- **Fix:** A refusal is shipped only while the file can be read.
- **Cost:** If a refused file then vanishes, a standby that was never given it goes by the last good one.
- **Test:** `documents_that_the_active_machine_has_lost_come_back_from_the_standby`, in `crates/area/src/runner/tests/pair.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
