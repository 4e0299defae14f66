# restore-waits-for-replaced

State: fixed, by one more step in the manual. Rank 2.

- **Found by:** a model tester, on `0e0760a`. Another found that an empty replica beside a restored majority made it wait too
  (`restored-majority-waits-beside-empty`).
- **How it showed:** After a restore of a backup from before a replacement, every replica waited for the machine that was gone, and nothing
  said what to do.
- **Cause:** A start needs all of the log's voters, or a running majority.
- **Fix:** One `admin force-join` starts them all. `restore`, the waiting replicas' log and the manual say so. Joining unasked was tried,
  and lost data: `restored-pair-forgets` shows why no such rule is safe. The tester's script gives no such order, so it still reports the
  wait.
- **Cost:** That step.
- **Test:** `one_override_starts_a_restored_cluster_whose_backup_names_a_replaced_replica` in
  `crates/simulation/tests/scenarios/backups.rs`.
