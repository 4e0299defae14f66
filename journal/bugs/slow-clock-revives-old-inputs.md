# slow-clock-revives-old-inputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A standby booted an hour slow, and its old list outranked an outage: 124%.
- **Cause:** A stamp ahead of the clock was cut down to now, so the file seemed new.
- **Fix:** Unchanged bytes keep their place in [the delivery log](../deliveries.md).
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/slow-clock-revives-old-inputs.py`.
