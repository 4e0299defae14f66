# dead-link-overrules-later-row

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A source's cable was pulled, and a row reported an opening before the gateway had noticed. The area went on with the closed state for good.
- **Cause:** A gateway's repeat of an old state counted as news from the source.
- **Fix:** Each row is dated, as an interval between two looks, and is compared with the time when the source last sent the point. If the two differ in an unknown order, the area holds until the point is valid or the file comes again.
- **Cost:** Two more times for each point in the journal.
- **Test:** `tests/bugs/gateway/dead-link-overrules-later-row.py`, which failed without the fix.
