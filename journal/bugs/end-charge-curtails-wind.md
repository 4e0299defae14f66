# end-charge-curtails-wind

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With an end charge and empty batteries, 0.41 MW of wind were curtailed in every cycle, and nothing was stored.
- **Cause:** The set left out the plan, since its baseline charges at once. The cheapest outputs made that import by curtailing, and so left the next cycle the same.
- **Fix:** That of [live-area-puts-off-its-trade](live-area-puts-off-its-trade.md).
- **Cost:** The same. A day that doesn't trade, or has one store, is as it was.
- **Test:** `tests/bugs/outputs/end-charge-curtails-wind.py`, which fails on 0.6.0.
