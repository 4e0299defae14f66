# empty-object-stops-archive-store

State: open. Rank 2.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** One stored proof was cut to no bytes, and no new proof was stored.
- **Cause:** The audit asks for each proof's first byte, which is an error for an empty object, and its error ended the look.
- **Fix:** None yet.
- **Test:** `tests/bugs/saved/empty-object-stops-archive-store.py`.
