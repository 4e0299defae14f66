# returning-machine-disputes-tie

State: fixed. Rank 2.

- **Found by:** a model tester, with a load of random faults.
- **How it showed:** A copy returned after its tie had switched 35 times. It only waited, yet the tie was disputed, and both neighbours lost their summaries.
- **Cause:** A start reports the switches in its folder again, in case the registry was restored. The registry keeps 32, and took an older one for contradicting news.
- **Fix:** A switch that is older than all of those, and than the area's last report, is left out if it may be left over: it is in `ties.saved.csv`, or its copy of a pair is not yet active.
  Any other still disputes the tie, since it may be a true switch with a wrong date.
- **Cost:** None.
- **Test:** `tests/bugs/outputs/returning-machine-disputes-tie.py` failed without the fix.
