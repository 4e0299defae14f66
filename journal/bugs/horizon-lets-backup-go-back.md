# horizon-lets-backup-go-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a rollback of every disk, `back-up` refused until the horizon passed the backup's end. Then it erased three
  schedules that only the backup held.
- **Cause:** A search that failed at a moved page counted as a find.
- **Fix:** A replica notes its stores in its state folder, and `back-up` reads the moved page from them. If it can't, it sets the earlier
  log aside. It prunes only what every store has just given back. Comparing terms was rejected: a cluster that is rolled back uses them
  again.
- **Cost:** `back-up` reads each move from each store once. One that can't reach the stores prunes nothing, and warns.
- **Test:** `a_backup_outlasts_a_rollback_of_every_disk_though_the_horizon_has_passed_it` in
  `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which failed before the fix. It did on all four seeds. So did
  `a_backup_keeps_what_the_stores_have_lost_until_they_have_it_again`.
