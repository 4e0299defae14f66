# stream-omits-stopped-area

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A reader that was away during `pool stop` never got an event for that area, and kept its 81 rows.
- **Cause:** The machine knew an incarnation only from events on the same connection.
- **Fix:** That of [stream-misses-revoked-withdrawal](stream-misses-revoked-withdrawal.md). It also holds after the machine's restart, and for a day after a retirement. [The design](../pool-says-what-it-knows.md) says which files are believed.
- **Cost:** The same.
- **Test:** `tests/bugs/gateway/stream-omits-stopped-area.py` and `tests/bugs/gateway/stream-ends-with-files.py`, whose readers come and go through a move, a stop, a retirement, a revocation and a restart.
