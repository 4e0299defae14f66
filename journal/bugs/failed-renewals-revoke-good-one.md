# failed-renewals-revoke-good-one

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A standby with a full disk asked for renewals until the active copy's was forgotten. A later rotation of the replicas locked that out.
- **Cause:** The test for room made an empty file, and the ledger kept the newest 32.
- **Fix:** The test writes more than a renewal needs. One that is in use is kept until it ends.
- **Cost:** None.
- **Test:** `a_standbys_failed_renewals_push_out_none_that_is_in_use` in `crates/ledger/src/lineage.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
