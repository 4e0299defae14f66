# cut-off-area-follows-leap

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** The exchange went back, and the area heard of it and was then cut off. Two periods later it ran its battery by the leap's schedule, though the new one had it on fallback.
- **Cause:** An area dropped later orders only when it followed an earlier cycle's end.
- **Fix:** Its view carries the ledger's [void cycles](../void-cycles.md). It holds the exchange in place of any orders that they cover, whenever those came.
- **Cost:** A new field in the view. An area that is cut off before the exchange goes back can't know of it.
- **Test:** `tests/bugs/saved/cut-off-area-follows-leap.py`.
