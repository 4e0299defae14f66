# idle-connections-kill-replicas

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** 1,100 connections with no certificate, to each replica, used up its open files. Two of three exited when they next opened their log.
- **Cause:** The port accepted without limit before the handshake.
- **Fix:** Connections that have shown no valid certificate share a quarter of the open files, and clients share half (`protocol/src/room.rs`). When a share is full, the oldest of the address or identity with the most is closed. A plain cap would have let strangers keep everyone else out.
- **Cost:** With few open files and very many clients behind one address, a handshake may be closed and made again.
- **Test:** `tests/bugs/serving/idle-connections-kill-replicas.py`, which failed on `0e0760a`. The unit test in `room.rs` is of new code, so it was not seen to fail.
