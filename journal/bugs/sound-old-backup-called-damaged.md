# sound-old-backup-called-damaged

State: fixed. Rank 3.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** Restoring a sound backup by 0.4.0 said that a payload was lost, which was in the stores. No release has it.
- **Cause:** A backup was asked for the payloads that the next gate reads, which 0.4.0 left out once they had moved.
- **Fix:** A backup with an earlier release's log isn't asked for them.
- **Cost:** None.
- **Test:** `tests/bugs/saved/sound-old-backup-called-damaged.py`, which failed without the fix.
