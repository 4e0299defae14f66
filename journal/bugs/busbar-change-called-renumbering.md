# busbar-change-called-renumbering

State: fixed. Rank 2.

- **Found by:** a model tester, on `06cf3ff1`. No release has it.
- **How it showed:** A line was switched from "Mill BB1" to "Mill BB2", and the case was refused as renumbered.
- **Cause:** A name was dropped as counted if one neighbour counted along with it.
- **Fix:** Names like a station's busbars are trusted, unless more than six buses, or nearly all, share their offset. With no names, two buses at a coupler have stayed if their loads have.
- **Cost:** Up to six made-up names of that form may be trusted wrongly. Unnamed busbars with like loads that trade all their branches are still refused: a renumbering gives the very same file.
- **Test:** `tests/bugs/networks/busbar-change-called-renumbering.py`, also with `--unnamed`. Both failed without the fix.
