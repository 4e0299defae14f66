# large-put-keeps-memory

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Eight refused `PUT`s of 63 MB at once took an area from 40 MB to over 1.2 GB. It had given none back 45 s after its next summary.
- **Cause:** Requests' bodies share no budget. Why the memory stays isn't known: it may lie at the heap's top.
- **Tried:** None yet.
- **Test:** `tests/bugs/deliveries/large-put-keeps-memory.py`, an expected failure.
