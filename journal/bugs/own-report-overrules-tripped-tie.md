# own-report-overrules-tripped-tie

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** With the registry down, a tie closed, tripped and turned invalid. The area then counted on the dead section, at 147%.
- **Cause:** Its own late report of the closing passed for news.
- **Fix:** An invalid tie point gives way only to a switch that is dated after it.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/own-report-overrules-tripped-tie.py`, which failed without the fix.
