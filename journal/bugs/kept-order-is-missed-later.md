# kept-order-is-missed-later

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Ten schedules kept an order, and the eleventh missed it by 9 kW, with nothing changed between them.
- **Cause:** The stores were never brought level, so each summary offered less than the one before.
- **Fix:** That of [live-area-puts-off-its-trade](live-area-puts-off-its-trade.md). No schedule holds energy back for what the next summary may still lose, so other cases may remain.
- **Cost:** The same.
- **Test:** `tests/bugs/outputs/kept-order-is-missed-later.py`, which fails on 0.6.0.
