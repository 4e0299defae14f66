# mended-outages-block-their-network

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A renumbered network came first, then `outages.csv`, then `devices.csv`. The network stayed refused, and the area had no summary.
- **Cause:** The list was accepted on the old network, and only devices and switching were remembered as having gone ahead.
- **Fix:** It waits for the network that came before it, like any other list. [The design](../fitting-lists.md) has the rules.
- **Cost:** None.
- **Test:** `every_row_keeps_its_meaning_and_nothing_is_refused_needlessly`, and `tests/bugs/deliveries/mended-outages-block-their-network.py`.
