# restored-area-resumes-on-old-tie

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [restored-tie-misleads-neighbour](restored-tie-misleads-neighbour.md).
- **How it showed:** After a restore, a starting area gave the outputs of an earlier schedule, though a tie had switched since the backup. They loaded its line to 125% for 0.1 s, or for as long as was watched if it could offer no summary.
- **Cause:** An area saw the doubt only once the registry had refused its summary. A schedule that had passed already needed neither a summary nor a result.
- **Fix:** Its view has the finding from the start. It then gives no outputs, but still makes the summaries and results that confirm its ties. See [ties-after-a-restore](../ties-after-a-restore.md#schedules-that-had-passed).
- **Cost:** A tied area has that finding after every restore or override, until its neighbour has confirmed.
- **Test:** `tests/bugs/saved/restored-area-resumes-on-old-tie.py`, which failed without the fix. Its area can make no summary, so nothing races.
