# storm-after-gate-skips-cycle

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** With 3,800 areas, 17 withdrew each second from the gate on. The registry refused 127 schedules in 120 s, and the cycle was skipped for all, though 1,746 summaries were still current.
- **Cause:** The last resort was to edit the last schedule and upload it again. That took about half a second, and any withdrawal in that time overtook it.
- **Fix:** The edit is made in [a lull](../late-changes.md#a-lull). The new command `Refreeze` freezes the cycle again, and until the schedule is in, the ledger puts off every write that would make that state stale. Such a write is answered afterwards, so no schedule names a withdrawal that was acknowledged.
- **Cost:** A withdrawal, start, switch or order waits for the upload, usually under a second. If the scheduler dies in a lull, it waits out the rest, which is 3 s or four times its longest try. Log version 9, and a new call.
- **Test:** `tests/bugs/schedules/storm-after-gate-skips-cycle.py`, which was published after 13 s of 30. The transcript `lulls`, and the property "nothing overtakes a schedule in a lull" of the ledger's model check.
