# bad-sector-stops-standbys-archive

State: fixed. Rank 2.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** One old proof in the standby's archive couldn't be read, and no new proof reached that archive. No release has it.
- **Cause:** That read's error failed the comparison of the archives, which comes before every offer.
- **Fix:** Either copy renames such a proof to `*.unreadable-*` when the other has one of that name, and takes that.
- **Cost:** The unreadable file stays until an operator removes it.
- **Test:** `tests/bugs/saved/bad-sector-stops-standbys-archive.py`, which failed without the fix.
