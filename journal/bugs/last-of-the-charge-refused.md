# last-of-the-charge-refused

State: fixed. Rank 3.

- **Found by:** the developer of [following-stores-refused](following-stores-refused.md).
- **How it showed:** A battery must give 1.41 MWh at the band's low end, to hold its bus's voltage. Holding 1.46 MWh it got no summary, and holding 1.5 it did. One of 800 random areas was refused like that.
- **Cause:** Play took at most 95% of a store's headroom.
- **Fix:** The last tries give resting stores 99% and 99.8% of it. The battery now gets a summary with 1.45 MWh, and none with 1.44.
- **Cost:** Two more searches before a refusal. [The limit](../../docs/internals/thin-sets.md) has only moved: a proof needs room at every limit, so some margin must stay. Stores that must also shift energy still get 95% at most,
  and a need that varies is still booked at its peak. Play by period would change the evidence and the checker, and was not tried.
- **Test:** `a_day_that_needs_nearly_all_of_a_stores_charge_is_certified` in `crates/summariser/tests/summaries/play.rs`, and `tests/bugs/certify/last-of-the-charge-refused.py`, which failed before the fix.
