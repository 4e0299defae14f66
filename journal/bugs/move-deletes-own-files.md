# move-deletes-own-files

State: fixed. Rank 2.

- **Found by:** a model tester, on a build of 0.7.0.
- **How it showed:** A week after a move, an operator's own files in the old `input`, `archive` and `keys` were deleted, though the move had not taken them along.
- **Cause:** The fix of [move-deletes-restored-archive](move-deletes-restored-archive.md) deleted those folders whole.
- **Fix:** Only the names that an area writes in each are deleted. The archive's pages stay if an unreadable proof does.
- **Cost:** A name that the list lacks leaves its file in `.left`.
- **Test:** `tests/bugs/copies/move-deletes-own-files.py`, and `only_what_a_move_took_along_is_deleted`.
