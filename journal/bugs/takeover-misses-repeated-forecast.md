# takeover-misses-repeated-forecast

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** The standby missed the last of forecasts A, B and A, and later used B's row: 147%.
- **Cause:** A forecast whose bytes it had ever had counted as seen.
- **Fix:** It must have had them since the record's last forecast.
- **Test:** `tests/bugs/deliveries/takeover-misses-repeated-forecast.py`.
