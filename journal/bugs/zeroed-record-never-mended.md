# zeroed-record-never-mended

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A record whose head was zeros was served from another replica, but never mended.
- **Cause:** Zeros were how a removed upload looked.
- **Fix:** A removed record keeps its head, under another mark, and zeros are damage. Damage that any read finds, another replica's too, ends the claim to be whole until a sweep has mended it.
- **Cost:** An upload that an earlier release removed reads as `unavailable`, not `not found`, while a replica is down.
- **Test:** `a_record_whose_head_is_zeros_is_mended_when_it_is_read` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix; `damage_that_another_replica_meets_is_mended_too` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
