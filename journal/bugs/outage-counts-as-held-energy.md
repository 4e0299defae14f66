# outage-counts-as-held-energy

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [withdrawn-outputs-count-as-held](withdrawn-outputs-count-as-held.md), which doubled it. 0.6.0 doesn't have it.
- **How it showed:** A battery that was on its plan went out of service for two periods. Its later plans left that energy unused, and an order for what it would have done anyway was paid 117.
- **Cause:** The gain that its outputs lost counted as held, though no schedule had asked for that. So did its idling in the period of its return, whose published plan lacked it.
- **Fix:** An outage or a withdrawal moves the count only back towards that of the period before. A battery that the schedule's proof lacks adds nothing to it.
- **Test:** `tests/bugs/payments/outage-counts-as-held-energy.py`, which fails on `d048e761` too.
