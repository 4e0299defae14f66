# successor-waits-for-unchanged-list

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A successor that had missed an outage's start and end had no outputs, though its point was valid.
- **Cause:** The gateway's rows made the list newer, and an unchanged list was never delivered.
- **Fix:** Points change no list. See [gateway-points](../gateway-points.md).
- **Cost:** None.
- **Test:** `tests/bugs/gateway/successor-waits-for-unchanged-list.py`, which the tester saw fail on `7cef2689`.
