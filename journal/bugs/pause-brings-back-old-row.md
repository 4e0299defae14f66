# pause-brings-back-old-row

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** After a pause of 12 s over two forecasts, the area used the row from before both: 147%.
- **Cause:** Only a start forgot its rows.
- **Fix:** A pause of 10 s does too, at [the same price](restart-over-roll-holds.md).
- **Test:** `tests/bugs/deliveries/pause-brings-back-old-row.py`.
