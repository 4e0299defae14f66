# revoke-misses-certificate

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With an authority's folder that was restored from before a rotation, `admin revoke` exited 0 and the stolen key went on publishing.
- **Cause:** It revoked only the serial numbers in `ca/issued`.
- **Fix:** It also sends `RevokeAll`, which covers every certificate of the identity that was issued before now. Log entries name their caller's identity and date of issue, so log order decides this too. For a replica the authority signs a notice that says the same, which the Rust and Python clients obey. The wrong `--ca` is refused, and a stray file in `ca/issued` is passed over. Remembering the serial numbers that the registry had seen would have missed a key that was never used. A model tester showed on `7cef2689` that a certificate from a fast clock escaped. The log now notes one that a client shows before its date of issue, and revokes those by serial number too. That left unused ones and replicas'. So a certificate that is dated after a revocation must now [show that its issuer knew of it](../renewal.md#certificates-that-are-dated-ahead).
- **Cost:** A new call, two commands, and about 30 bytes an entry. `admin revoke` takes up to 1 s more. A replacement is denied if it is signed with a copy of the authority's folder from before the revocation.
- **Test:** `tests/bugs/serving/revoke-misses-certificate.py`, which failed on `0e0760a`. The new call's tests in `crates/registry/tests/api/access.rs` and `crates/protocol/tests/revocation.rs` failed with the rule taken out. Those in the ledger's `administration.txt` and the Python client were not seen to fail. The later tester's script covers the fast clock. With `--unused` it failed before the last fix. `a_sweep_covers_a_certificate_that_is_dated_ahead_unless_its_issuer_knew_of_it` has a replica's.
