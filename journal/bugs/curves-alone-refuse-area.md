# curves-alone-refuse-area

State: open. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A radial area with no battery, whose plants all follow the usual Q(U) curve, was refused as having too little flexibility. It was far from every limit. A public rural grid with that curve was refused on all 25 days that were tried.
- **Cause:** Nothing there can hold Q across the band, and such an area may declare a tolerance of only 1%. The swing could be published instead.
- **Tried:** None yet.
- **A fix that was undone:** [One change](../curves-swing.md) made its script hold, but let other areas' rows miss their setpoints.
- **Test:** `tests/bugs/schedules/curves-alone-refuse-area.py`, an expected failure.
