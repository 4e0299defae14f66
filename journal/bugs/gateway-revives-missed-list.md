# gateway-revives-missed-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A successor that had missed a list ran on the old one once a breaker moved: 125%.
- **Cause:** The amended old file passed for a new delivery.
- **Fix:** The gateway writes neither list. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/gateway-revives-missed-list.py`, which the tester saw fail on `7cef2689`.
