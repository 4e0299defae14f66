# journal-less-standby-gives-way

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A wiped standby had the only copy of an outage, and a shipment replaced it with no alarm.
- **Cause:** A file with no date counted as the oldest.
- **Fix:** In [the delivery log](../deliveries.md) it may have come at any time, so it conflicts.
- **Cost:** An alarm. A successor holds until that file is delivered again.
- **Test:** `tests/bugs/deliveries/journal-less-standby-gives-way.py`.
