# hung-inputs-raise-no-fault

State: fixed. Rank 2.

- **Found by:** a model developer, by reading.
- **How it showed:** While a sync of a sent file, of the saved inputs or of the meter log hung, a `PUT` never ended, and nothing was raised unless the journal hung too.
  Each further `PUT` took another thread for good.
- **Cause:** Those writes had no deadline, nor had the status file, or the sync of `ties.csv` before its report.
- **Fix:** Each is a fault after 30 s. A `PUT` then gets 503, and later ones don't queue behind it. A switch is reported after 1 s, synced or not.
- **Cost:** None.
- **Test:** `crates/inbox/tests/hung.rs` failed without the fix. The simulation's `--hung` plays hung disks under a whole station.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
