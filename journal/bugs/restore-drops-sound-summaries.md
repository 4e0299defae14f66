# restore-drops-sound-summaries

State: fixed. Rank 2.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** One bit flipped in a backup's page of versions. `restore` named that page, and left out the 993 sound summaries that it listed.
- **Cause:** Only what a page names was copied.
- **Fix:** Once a page is lost, a restore or a backup copies every sound payload in the folder.
- **Cost:** It then reads every pack once more, and copies unused uploads too. A replica that is refilled later can't know of those payloads, so the manual says to keep the backup.
- **Test:** `a_restore_and_later_backups_save_the_payloads_that_a_lost_page_named` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
