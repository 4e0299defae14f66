# backup-takes-other-cluster

State: fixed. Rank 2.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** A trial exchange's replica was backed up over the live one's backup, with exit 0. An earlier release had formed both.
- **Cause:** Histories were compared only across eras, and every such exchange is in the first.
- **Fix:** Within an era, the replica must hold the last event of the backup's snapshot, or else its first event. The backup's very last
  event won't do there: it may never have been committed.
- **Cost:** None. If the page with that event is damaged, the backup goes ahead, since it mends the page.
- **Test:** `a_backup_takes_no_other_exchange_of_the_same_era` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the
  fix.
