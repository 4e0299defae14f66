# last-of-the-charge-refused

State: open. Rank 3.

- **Found by:** the developer of [following-stores-refused](following-stores-refused.md).
- **How it showed:** A battery must give 1.41 MWh at the band's low end, to hold its bus's voltage. Holding 1.46 MWh it gets no summary, and holding 1.5 it does. One of 800 random areas was refused like that.
- **Cause:** Play takes at most 95% of a store's headroom, and the last hub 0.7 of the rest. A centre also needs slack. Play is the same in every period, so a need that varies is booked at its peak.
- **Fix:** None. Going from 80% to 95% mended most such days. Some margin must stay, since a proof needs room at every limit. Play by period would change the evidence and the checker, and was not tried.
- **Cost:** None. The area falls back, and says why.
- **Test:** `tests/bugs/sets/last-of-the-charge-refused.py`, an expected failure.
