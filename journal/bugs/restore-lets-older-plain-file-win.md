# restore-lets-older-plain-file-win

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** Some time after a restore, a cut-off copy's plain list replaced a later one that its successor had answered with 200.
- **Cause:** Incarnations begin again at a restore, so both copies counted on from the same old amendment.
- **Fix:** An active copy whose range of amendments is below one in use records an offset in `kept`, which copies exchange. Choosing the range only when a file is numbered failed on paper: a successor can't tell that its predecessor had to jump.
- **Cost:** None.
- **Test:** `a_successors_plain_files_are_above_its_predecessors_after_a_restore`, and `tests/bugs/copies/restore-lets-older-plain-file-win.py`.
