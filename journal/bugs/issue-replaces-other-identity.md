# issue-replaces-other-identity

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One area's certificate, issued into another's folder, destroyed that one's key. The two then ousted each other without end.
- **Cause:** `issue` and `accept` didn't look at the identity that they replaced.
- **Fix:** Both refuse a folder that holds another identity, or trusts another authority. Keys that are copied by hand are not checked.
- **Cost:** To give a folder to another identity or authority, empty it first.
- **Test:** `a_folder_keeps_its_identity_and_its_authority` in `crates/protocol/tests/tls.rs`. The Rust test failed with the fix taken out.
