# units-cannot-write-folder-stores

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Under the shipped units, the manual's folder store was read-only, so no history moved and no proof was copied.
- **Cause:** `ProtectSystem=strict`, with only each unit's own folder in `ReadWritePaths`.
- **Fix:** The registry's and the areas' units list `/mnt/nas/flexgate`, and the manual gives the drop-in for any other folder.
- **Cost:** None.
- **Test:** `tests/bugs/saved/units-cannot-write-folder-stores.py`, which fails on `7cef2689`.
