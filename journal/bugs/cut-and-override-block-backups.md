# cut-and-override-block-backups

State: open. Rank 3.

- **Found by:** a model tester, on `55ec382`.
- **How it showed:** A leader that is cut off is backed up, and the others go on by an override that loses nothing. Later backups to that folder are refused.
- **Cause:** A backup lets its uncommitted end be overwritten only within one era.
- **Fix:** None was tried. The refusal is safe, and names the way out.
- **Cost:** None.
- **Test:** `tests/bugs/history/cut-and-override-block-backups.py`. It is an expected failure.
