# starved-scheduler-skips-cycle

State: open. Rank 2.

- **Found by:** a model developer, while [mending a skip under load](../late-changes.md#slow-cores).
- **How it showed:** `trickle-of-inputs-skips-cycle.py` on one core beside four busy loops skipped its cycle in three of three runs, with no schedule made. 0.6.0 published in its one run. Beside seven loops both published, so the machine's other load counts too.
- **Cause:** The rough stopgap always began after three eighths of the time, and wasn't done in the rest. On a quieter machine, beside four loops, both releases published in three runs of three: 0.6.0 after 10 to 12 s and two or three solves, and 0.7.0 after 13 or 14 s and one or two. So its solves are dearer, and it needs less starving to miss the 15 s.
- **Fix, in part:** A scheduler remembers what its last rough stopgap took, and begins the next so that twice that is left, at the gate if need be. So slow cores cost one cycle, and not each.
- **What remains:** The first slow cycle. Beginning every stopgap at the gate would slow every solve, and cores can always be too slow even for that.
- **Test:** `after_a_stopgap_that_took_most_of_the_time_the_next_begins_at_the_gate`. The first cycle has none, since only a timing shows it.
