# slow-upload-displaces-area

State: open. Rank 3.

- **Found by:** a model tester, on the fix of [twins-take-turns](twins-take-turns.md).
- **How it showed:** Over a link of 64 kbit/s, a summary took 22 s to send, and the area's waiting copy took over. At 256 kbit/s it didn't. The link was a proxy with deep buffers.
- **Cause:** Probably that heartbeats queue behind the upload, on the same connection. That is not confirmed.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** None.
