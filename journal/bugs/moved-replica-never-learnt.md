# moved-replica-never-learnt

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Two replicas moved to new addresses under their numbers. When the third stopped, no client reached the healthy majority.
- **Cause:** Replicas named only the log's addresses, and a client kept to a configured address however long that was dead.
- **Fix:** Replicas also name the addresses in their configs. A client asks at those while a member is silent, and calls it where it answers. [It bypasses no gateway](../client-cluster.md).
- **Cost:** A second round in an enquiry that learns an address.
- **Test:** `a_member_that_moves_under_its_number_is_followed_but_no_gateway_is_bypassed` in `crates/protocol/src/client/roster.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
