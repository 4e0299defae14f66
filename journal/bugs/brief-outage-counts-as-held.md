# brief-outage-counts-as-held

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [outage-counts-as-held-energy](outage-counts-as-held-energy.md). 0.6.0 doesn't have it.
- **How it showed:** A battery that was on its plan had no rows for eight minutes of a period. A later plan left that energy unused, and an order for what it would have done anyway was paid 27.
- **Cause:** When its rows came back, the count of held energy was worked out afresh. That set the period's gain, with its idle minutes, against a whole period of the plan.
- **Fix:** The count goes no further than a whole period of one of the battery's rows would have taken it. Counting the plan only for the minutes with rows would not do: an order to rest is paid for the whole period, so [part of that energy would be paid again](short-outage-pays-held-energy-again.md).
- **Test:** `tests/bugs/payments/brief-outage-counts-as-held.py`, also with `--list`.
