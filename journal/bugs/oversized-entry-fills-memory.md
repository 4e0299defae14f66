# oversized-entry-fills-memory

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A sparse entry of 3 GiB in a tar file of 10 kB took the machine's memory, and got 400 for all areas.
- **Cause:** Each entry was read whole before anything checked its size.
- **Fix:** An entry's size is checked from its header, and its bytes are a slice of the request. A sparse one is refused, since no text has holes. At most 1 GiB is on its way to areas at once, and a stated length over 2 GiB is refused unread.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/oversized-entry-fills-memory.py` and `an_entry_that_is_too_large_or_sparse_costs_only_its_area`.
