# curves-alone-refuse-area

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A radial area with no battery, whose plants all follow the usual Q(U) curve, was refused as having too little flexibility. It was far from every limit. A public rural grid with that curve was refused on all 25 days that were tried.
- **Cause:** Nothing there can hold Q across the band, and such an area could declare a tolerance of only 1%.
- **Fix:** Once all else has failed, the summary [declares the curves' swing](../curves-swing.md) as its tolerance. `check` allows that much more.
- **Cost:** The grid keeps room for that tolerance. The first summary comes only after the other tries have failed. 0.6.0's `check` refuses it.
- **Test:** `tests/bugs/schedules/curves-alone-refuse-area.py`, which failed without the fix. `thin.rs` in the summariser's tests bounds the tolerance, and has the next cycle keep those periods.
