# put-to-bad-disk-keeps-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A forecast under which the outputs loaded a line to 172% was `PUT` to an area whose disk hung or was full. After 45 s the outputs still stood.
- **Cause:** A request counted only once it was synced, and held the inlet's turn until then.
- **Fix:** A vetted request that isn't saved within 0.4 s counts as a document in the folder does, and is tried until it is saved (`inlet/unsaved.rs`). Later requests are numbered above it, and don't wait for the disk. The outputs now go in 0.5 s. Holding the area would have been simpler, but a disk that is merely slow would then cost it its outputs.
- **At a scheduler:** Such a document goes to the registry without waiting for the disk. `tests/bugs/deliveries/put-to-full-scheduler-is-lost.py` shows that.
- **Cost:** A document that got 503 may be in force. Up to eight of each file wait in memory.
- **Test:** `a_document_that_the_disk_refuses_is_shown_to_the_role_and_saved_later`, and `tests/bugs/deliveries/put-to-bad-disk-keeps-outputs.py`.
