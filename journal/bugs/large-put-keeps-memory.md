# large-put-keeps-memory

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Eight refused `PUT`s of 63 MB at once took an area from 40 MB to over 1.2 GB. It had given none back 45 s after its next summary.
- **Cause:** The memory lay free at the heap's end. That didn't count as spare, and a trim left 512 MB of it to keep the advice for huge pages.
- **Fix, in part:** Whenever the area gives memory back, it also empties that room if over 128 MB are unused. The room stays mapped. Requests' bodies still share no budget, so the peak is as it was.
- **Tried:** Doing that only after 30 s without a summary left 595 to 1,246 MB, since a gate's summary came first.
- **What remains:** It was called fixed after one run. In five of seven more, 559 to 621 MB were left, and we don't know why.
- **Test:** `tests/bugs/deliveries/large-put-keeps-memory.py`, an expected failure that holds now and then.
