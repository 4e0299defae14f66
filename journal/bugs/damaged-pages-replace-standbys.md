# damaged-pages-replace-standbys

State: fixed. Rank 1.

- **Found by:** a model tester, as a lead. A model developer reproduced it.
- **How it showed:** A file of pages in the active copy's archive was damaged, and then grew. The standby took it whole, in place of its sound one, so neither could prove that cycle again.
- **Cause:** A pair compares such files by length, and the longer replaced the shorter.
- **Fix:** If the new file doesn't begin with the old one, it first gets every page that is sound in the old one.
  Only appending would not do: the active copy mends pages in place, and the standby must get those too.
- **Cost:** Both files are read when one grows.
- **Test:** `tests/bugs/saved/damaged-pages-replace-standbys.py`, which failed without the fix. It makes the file grow by hand.
