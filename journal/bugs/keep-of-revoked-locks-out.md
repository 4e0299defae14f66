# keep-of-revoked-locks-out

State: fixed. Rank 3.

- **Found by:** a model tester, while the bugs of `0e0760a` were being fixed.
- **How it showed:** `admin revoke --keep` with a certificate that was revoked already succeeded, and revoked the working one.
- **Cause:** Nothing looked at whether the one to keep still worked.
- **Fix:** The registry refuses an order that keeps a revoked serial number, and the command gives that order first. A certificate that was revoked only by its date, because the authority's folder had no record of it, is not noticed.
- **Cost:** A revocation begins up to a second later.
- **Test:** `keeping_a_revoked_certificate_revokes_no_other` in `crates/flexgate/tests/replicas/main.rs`, seen to fail without the fix.
