# lot-with-reading-is-never-taken

State: fixed. Rank 2.

- **Found by:** a model tester, on `b3e9b090`. It came with [lots](../document-contexts.md).
- **How it showed:** `flexgate deliver outages.csv meter.csv` left both for a stopped area. Neither was ever kept, neither had an answer, and the area held from 10 s after its start.
- **Cause:** Each marker lists all the entries, but a look takes readings apart from the others, so each half lacked the other. And each look removed the 503 that the last had written.
- **Fix:** `Rules::gather` leaves readings out of a lot, as a request does, so markers that are already there work too. A document that waits for its lot keeps its 503.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/lot-with-reading-is-never-taken.py`. No test covers the lasting 503.
