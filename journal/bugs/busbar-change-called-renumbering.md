# busbar-change-called-renumbering

State: open. Rank 2.

- **Found by:** a model tester, on `06cf3ff1`. No release has it.
- **How it showed:** A line was switched from "Mill BB1" to "Mill BB2", and the case was refused as renumbered.
- **Cause:** A name was dropped as counted if one neighbour counted along with it.
- **Fix:** Names like a station's busbars are trusted, unless more than six buses, or nearly all, share their offset. With no names such a
  change may still be refused, as `--unnamed` shows.
- **Cost:** Up to six made-up names of that form may be trusted wrongly.
- **Test:** `tests/bugs/networks/busbar-change-called-renumbering.py`, which failed without the fix.
