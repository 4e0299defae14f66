# unreadable-delivery-overwritten

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An unreadable `area.toml` was replaced by the old one on both machines, and every alarm ended.
- **Cause:** A shipment asked only about files that could be read.
- **Fix:** An unreadable file is a delivery in [the delivery log](../deliveries.md), and a shipment replaces only an earlier one.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/unreadable-delivery-overwritten.py`.
