# slow-upload-displaces-area

State: open. Rank 3.

- **Found by:** a model tester, on the fix of [twins-take-turns](twins-take-turns.md).
- **How it showed:** Over a link of 64 kbit/s, a summary took 22 s to send, and the area's waiting copy took over. At 256 kbit/s it didn't. The link was a proxy with deep buffers.
- **Cause:** Heartbeats queued behind the upload, on the same connection.
- **Fix:** While the last heartbeat is unanswered, the next also goes to another replica, and so by another connection. That is not enough: the tester's script then held once, and showed a takeover once. That one is not traced.
- **Cost:** Twice the heartbeats while a replica takes over 2 s to answer.
- **Test:** `heartbeats_that_queue_behind_a_transfer_go_to_another_replica_too`, in `crates/protocol/tests/heartbeats.rs`.
