# move-starts-spare-folder

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** When `a001` left a machine, `a001.backup` beside it became an area that was down, and `drain --empty` never ended.
- **Cause:** A folder counted as a spare only while its area's own stood beside it.
- **Fix:** It also does while any machine of the pool has that area.
- **Cost:** None.
- **Test:** `tests/bugs/copies/move-starts-spare-folder.py`.
