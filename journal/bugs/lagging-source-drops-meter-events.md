# lagging-source-drops-meter-events

State: fixed. Rank 2.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A meter's events with tags two minutes late were dropped, with no flag.
- **Cause:** They passed for replays from before the last answer.
- **Fix:** The gateway asks the source for the present value, at most every 10 s.
- **Cost:** Such a source is interrogated more often.
- **Test:** `tests/bugs/gateway/lagging-source-drops-meter-events.py`, which failed without the fix.
