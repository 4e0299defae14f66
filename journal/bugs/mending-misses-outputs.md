# mending-misses-outputs

State: open. Rank 2.

- **Found by:** a model tester, as a lead, on the fix of [less-load-fails-schedule](less-load-fails-schedule.md).
- **How it showed:** After a change to an area's files, `dispatch` refused about 10 of 7,216 series on the set's edge, though the outputs that it gave before still fitted. Most followed a battery's new efficiency.
- **Cause:** A frame allows each store energy, so a new efficiency changed the power of every blend. The outputs that had been proved were never tried. We had guessed that it needed a search over the whole day.
- **Fix:** Where a series fails, it is tried again with the blends read at the efficiencies that the evidence holds. The stores are judged at their new ones.
- **Cost:** A failure takes twice as long after such a change. Evidence from before version 7 holds no efficiencies, and gets no such try. Mending is still a local search, period by period. The tester's 7,216 series were not run again.
- **Test:** `tests/bugs/certify/mending-misses-outputs.py`, seen to fail without the fix.
- **Reopened:** The fix left the case that this account admits. `tests/bugs/certify/mending-misses-preparation.py` shows it, as an expected failure.
