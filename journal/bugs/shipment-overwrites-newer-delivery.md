# shipment-overwrites-newer-delivery

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A list came during the sync of a shipment, which then overwrote it: 124%.
- **Cause:** The shipment looked, synced, and renamed over whatever was there.
- **Fix:** It swaps the two files, and swaps back unless what came out is what it had seen.
- **Cost:** On a network's file system it can only look again just before the rename.
- **Test:** `tests/bugs/deliveries/shipment-overwrites-newer-delivery.py`.
