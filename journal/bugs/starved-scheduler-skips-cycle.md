# starved-scheduler-skips-cycle

State: open. Rank 2.

- **Found by:** a model developer, while [mending a skip under load](../late-changes.md#slow-cores).
- **How it showed:** `trickle-of-inputs-skips-cycle.py` on one core beside four busy loops skipped its cycle in three of three runs, with no schedule made. 0.6.0 published in its one run. Beside seven loops both published, so the machine's other load counts too.
- **Cause:** The rough stopgap wasn't done in five eighths of the time. Why 0.6.0's was is unknown.
- **Fix:** None yet. The stopgap is already sent earlier when it was slow to make.
- **Test:** None, since only a timing shows it.
