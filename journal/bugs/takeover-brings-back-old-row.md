# takeover-brings-back-old-row

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** One forecast raised the running row, and the next dropped it. The successor used the row from before both, at 147%.
- **Cause:** A standby took no note of its own deliveries, and saw only the last file at a takeover.
- **Fix:** A successor [replays](../deliveries.md) what it was given while it waited, in order. It forgets its rows if the registry has witnessed a forecast that it never had.
- **Cost:** In that case the running period has no outputs.
- **Test:** `tests/bugs/deliveries/takeover-brings-back-old-row.py`.
