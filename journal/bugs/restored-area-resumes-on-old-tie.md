# restored-area-resumes-on-old-tie

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [restored-tie-misleads-neighbour](restored-tie-misleads-neighbour.md).
- **How it showed:** After a restore, a starting area gave the outputs of an earlier schedule, though a tie had switched since the backup. They loaded its line to 125% for 0.1 s, or for as long as was watched if it could offer no summary.
- **Cause:** By reading, it resumes a passed schedule before the registry refuses its first summary for the unconfirmed tie.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/saved/restored-area-resumes-on-old-tie.py`, an expected failure.
