# rehearsal-strands-all-clients

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** All three replicas were replaced, and a restore was rehearsed on the freed machines. Every client left the live cluster for good.
- **Cause:** No client looked at `Health.cluster`, and the rehearsal had a later era at the configured addresses.
- **Fix:** [A client keeps to one cluster](../client-cluster.md), and learns nothing from another's answers.
- **Cost:** One more header in each call.
- **Test:** `a_rehearsal_at_every_configured_address_takes_no_client` in `crates/protocol/src/client/roster.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
