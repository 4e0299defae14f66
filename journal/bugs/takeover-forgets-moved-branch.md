# takeover-forgets-moved-branch

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The successor took a network that had moved a switched branch, and loaded a line to 122%.
- **Cause:** A standby took no note of its own deliveries, and saw only the last file at a takeover.
- **Fix:** A successor [replays](../deliveries.md) what it was given while it waited, in order. So it pins the branch to the network of that time.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/takeover-forgets-moved-branch.py`.
