# restore-then-revoke-locks-out

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area renewed after the backup that was later restored. A rotation of the replicas then locked it out.
- **Cause:** The restore lost the record.
- **Fix:** [It is recorded again at its first use](../renewal.md#lines).
- **Cost:** A holder that stays away for 30 days, or until its signer is revoked, needs a new certificate.
- **Test:** `an_unrecorded_renewal_is_taken_in_only_from_before_a_recent_restore` in `crates/ledger/src/lineage.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
