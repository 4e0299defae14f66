# audit-fails-during-upgrade

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An area of 0.5.0 was scheduled by a scheduler of 0.6.0, as the upgrade's steps have it. `audit --proof` failed its honest proof of that cycle, for good.
- **Cause:** The audit took the schedule's release for the area's, so that no proof could claim an old release's weaker rules.
- **Fix:** The proof may be one release older than the schedule. It then passes with the warning that `reprove` gives.
- **Cost:** An area can claim the last release's rules, as it could by running that release.
- **Test:** `tests/bugs/saved/audit-fails-during-upgrade.py`.
