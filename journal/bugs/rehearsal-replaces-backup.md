# rehearsal-replaces-backup

State: open. Rank 1.

- **Found by:** the registry's last audit (a model), by reading.
- **How it showed:** A restore is rehearsed on clones of the live machines, whose nightly job then backs up into the usual folder. That backup took the rehearsal's log, identity and schedules. Live replicas were refused from then on as older, and a real restore would have brought back the rehearsal.
- **Cause:** A backup asked only whether the new log holds the old one's last event. A rehearsal of that backup does.
- **Fix:** It refuses a log of another identity.
- **Cost:** A rehearsal without the flag has the live identity, and can't be told from a real restore.
- **Test:** `a_rehearsal_is_not_backed_up_over_the_backup_that_it_came_from` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix.
- **Reopened:** Model testers showed on `7cef2689` that the fix left a case. Its script of this name in `tests/bugs` is an expected failure.
