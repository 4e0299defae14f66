# slow-upload-displaces-area

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of [twins-take-turns](twins-take-turns.md).
- **How it showed:** Over a link of 64 kbit/s, a summary took 22 s to send, and the area's waiting copy took over. At 256 kbit/s it didn't. The link was a proxy with deep buffers.
- **Cause:** Heartbeats queued behind the upload, on the same connection. Deep buffers also hide an upload's progress, so the client can repeat it at one replica after another, and hold up every connection.
- **Fix:** The first sent a late heartbeat to another replica too, and the tester's script still failed once in two. While a second copy waits, an area now also keeps one connection for heartbeats alone. One that was dialled only at need would spend most of the 8 s on its handshake.
- **Cost:** One more connection and twice the heartbeats, for an area with a standby.
- **Test:** The last two in `crates/protocol/tests/heartbeats.rs`.
