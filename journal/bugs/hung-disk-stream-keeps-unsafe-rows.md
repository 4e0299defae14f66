# hung-disk-stream-keeps-unsafe-rows

State: fixed. Rank 1.

- **Found by:** a model tester, on a build of 0.7.0.
- **How it showed:** A pool machine's disk hung, and a forecast made the running rows load a line to 128%. The area's own API said to hold, but `GET /events` only said `lost`, and gave new readers the same rows.
- **Cause:** The area's stream waited for the lock that the hung write held. Its machine then read the stale files.
- **Fix:** The stream waits for that lock only until the area has given the write up. It then tells the withdrawal from memory.
- **Test:** `tests/bugs/copies/hung-disk-stream-keeps-unsafe-rows.py`.
