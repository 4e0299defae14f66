# unread-replies-fill-replica

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One area that stopped reading its replies grew a replica by 10 MB a second.
- **Cause:** A call gave up its place among the 16 once its reply was made, and HTTP/2 then held the reply.
- **Fix:** The reply's bytes hold the place until they are written or dropped (`protocol/src/grpc/quota.rs`). Schedulers and administrators have no limit of calls, so every identity also has 512 MiB for unsent replies.
- **Cost:** A caller on a slow link has at most 16 replies under way.
- **Test:** `a_call_counts_until_its_reply_has_been_read` in `crates/protocol/tests/hoarding.rs`. The Rust test failed with the fix taken out. No test reaches the 512 MiB.
