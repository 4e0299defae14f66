# takeover-loses-charge-reading

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A late retry hid a reading at the standby. As the successor it asked 0.53 MW of an empty battery.
- **Cause:** A standby took no note of its own deliveries, and saw only the last file at a takeover.
- **Fix:** A successor [replays](../deliveries.md) what it was given while it waited, in order.
- **Cost:** Up to 64 sets of inputs in memory.
- **Test:** `tests/bugs/deliveries/takeover-loses-charge-reading.py`.
