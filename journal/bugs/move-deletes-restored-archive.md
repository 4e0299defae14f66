# move-deletes-restored-archive

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An operator renamed `archive` at a restore, as the manual said. A week after a move, both such folders were deleted with `.left`.
- **Cause:** `.left` was emptied of whole folders, whatever they held.
- **Fix:** Only what the move took along is deleted (`pool/src/left.rs`). `kept/replaced`, unreadable proofs and a store in the folder stay too. The manual now says to keep the archive at a restore.
- **Cost:** Such leftovers stay until a person removes them.
- **Test:** `tests/bugs/copies/move-deletes-restored-archive.py`, and `only_what_a_move_took_along_is_deleted`.
