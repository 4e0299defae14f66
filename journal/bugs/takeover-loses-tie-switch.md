# takeover-loses-tie-switch

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Two switches got 200 at the standby just before a takeover. The first was lost, and a line passed at 127%.
- **Cause:** A standby took no note of its own deliveries, and saw only the last file at a takeover.
- **Fix:** A waiting copy journals its own switches until the registry has them, and queues them when it takes over.
- **Cost:** A sync for each.
- **Test:** `tests/bugs/deliveries/takeover-loses-tie-switch.py`.
