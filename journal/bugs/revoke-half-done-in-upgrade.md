# revoke-half-done-in-upgrade

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** The new `admin revoke`, given to replicas of an earlier release, failed half way. The area stayed active, and the next schedule named the stolen key's summary.
- **Cause:** It put the area on fallback only after `RevokeAll`, which old replicas don't know.
- **Fix:** The area goes on fallback first. The command still fails against old replicas, since they can't revoke what the `ca` folder has no record of.
- **Cost:** None.
- **Test:** `a_revoked_area_is_on_fallback_before_its_unrecorded_certificates_are_revoked` in `crates/flexgate/tests/replicas/main.rs` checks the order, and was not run without the fix. The tester's script needs an old program. It showed the bug, and now holds.
