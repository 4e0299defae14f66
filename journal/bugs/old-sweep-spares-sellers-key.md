# old-sweep-spares-sellers-key

State: fixed. Rank 2.

- **Found by:** a model tester, who read the fix of [transfer-by-api-keeps-sellers-keys](transfer-by-api-keeps-sellers-keys.md).
- **How it showed:** A retired area's certificates of over a day ago were revoked. The transfer then spared the seller's newer one, which saved a summary for the buyer.
- **Cause:** Any `RevokeAll` after the retirement counted as ending every key, whatever its date.
- **Fix:** It counts only if its date is no earlier than the area's last event, or than its own stamp if the clocks have gone back. One with `unaware_before`, as `admin enrol` gives, also ends later dates, so that date counts, unless the ledger has an order that is dated as late. Our first try allowed such an order five minutes, and shut a buyer out where the clocks differed by more.
- **Cost:** After a `RevokeAll` that is dated before the retirement, even by a part of a second, the transfer also revokes a buyer's certificate that was signed early.
- **Left:** If a restore has lost an order, and a program repeats it during a retirement with both of its first dates, it still counts.
- **Test:** `tests/bugs/orders/old-sweep-spares-sellers-key.py`, and the transcript `transfers`.
