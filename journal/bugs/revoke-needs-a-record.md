# revoke-needs-a-record

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** With a `ca` folder from before an identity's first certificate, `admin revoke` said that it had none, and the stolen key went on giving orders.
- **Cause:** The fix of `revoke-misses-certificate` still asked the folder's list before it revoked.
- **Fix:** It always revokes. If the folder doesn't know the name, it then fails and says so, since the name may be misspelt. `--keep` checks the authority's signature, and not its list.
- **Cost:** None.
- **Test:** `a_certificate_that_the_authority_has_no_record_of_is_revoked_or_kept` in `crates/flexgate/tests/replicas/main.rs`, seen to fail without the fix.
