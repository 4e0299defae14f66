# standby-keeps-abandoned-proof

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After `force-join` went back two cycles, the standby kept the abandoned proofs under those cycles' names, and never got
  those that stood.
- **Cause:** Any file of a proof's name counted as that proof.
- **Fix:** The copies compare their archives by digest, and the standby sets aside a proof whose name the active copy gives to another.
- **Cost:** Three more requests on the link. Each copy reads its proofs once after a start.
- **Test:** `both_archives_get_every_proof_and_the_active_copys_keeps_a_shared_name` in `crates/area/src/runner/tests/pair/archives.rs`,
  which was not run without the fix. The script fails on `7cef2689`.
