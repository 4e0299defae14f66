# empty-object-stops-archive-store

State: fixed. Rank 2.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** One stored proof was cut to no bytes, and no new proof was stored.
- **Cause:** The audit asks for each proof's first byte, which is an error for an empty object, and its error ended the look.
- **Fix:** If the first byte can't be read, the whole object is asked for, and an empty one counts as lost. Any other failure of the audit names the object, and the look goes on.
- **Cost:** While the store is down, each look tries every unsent proof.
- **Test:** `tests/bugs/saved/empty-object-stops-archive-store.py`, which failed without the fix.
