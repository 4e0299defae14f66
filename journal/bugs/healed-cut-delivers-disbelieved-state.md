# healed-cut-delivers-disbelieved-state

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** When a cut healed, a gateway delivered an old state that it no longer believed: 147% for 8 s, or for good if the point
  was invalid.
- **Cause:** An owed state went however old it was, and had no time.
- **Fix:** The area keeps the state that its source sent last. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/healed-cut-delivers-disbelieved-state.py`, which the tester saw fail on `7cef2689`. It holds with
  `--lasting` too.
