# large-backup-keeps-damage

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A bit was flipped in a backup of 43,200 summaries. A repeat exited 0, and a restore lacked an acknowledged summary.
- **Cause:** Behind a horizon, a backup read only 1 GB and four times what was new, and took the rest on the word of a note.
- **Fix:** Every backup reads all that it holds. The note and the budget are deleted.
- **Cost:** A repeat takes as long as reading the backup does.
- **Test:** `tests/bugs/saved/large-backup-keeps-damage.py`, which fails on `7cef2689`. The simulation's backups are too small to show it.
