# backup-goes-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A backup of a lagging replica, or of a damaged log, replaced a newer backup, with exit 0.
- **Cause:** The target's log was replaced unread, and the source's was read only up to its damage.
- **Fix:** `back-up` refuses a log with a gap, one that is older than the backup's, and one of another era that lacks the backup's last event. It refuses a state folder as its target.
- **Cost:** A backup's log is now `backup-1.log` and `backup-2.log`, so a replica can't be started on a backup without `restore`.
- **Test:** `a_backup_never_goes_back_nor_to_another_history` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix; `a_damaged_log_is_not_backed_up` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
