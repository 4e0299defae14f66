# handover-forgets-rows

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** A standby was stopped over two forecasts, caught up, and took a handover. The running period had no outputs: 150%.
- **Cause:** Any witnessed forecast that it had never had counted as missed, though the shipped record came after it.
- **Fix:** Only those after the record's last forecast count.
- **Test:** `tests/bugs/deliveries/handover-forgets-rows.py`.
