# cold-standby-falls-back

State: fixed. Rank 3.

- **Found by:** `bench/standby.py`, with 70 areas on four busy cores.
- **How it showed:** After a machine was wiped, 9 areas were on fallback at a gate 30 s later. After a kill, a pause or a cut, none was. A handover withdraws the summary too.
- **Cause:** A successor proved every summary afresh, though it had the proof.
- **Fix:** It [takes the last summary over](../standby.md#the-summary-survives) if that answers its own input, and a handover leaves that summary current.
- **Cost:** A summary that the lost machine had yet to finish is still proved from nothing, so the standby needs as many cores as that machine.
- **Test:** `a_successor_inherits_the_summary_unless_its_input_differs` in `crates/area/src/runner/tests/pair.rs`, and `crates/ledger/tests/rules/transcripts/claims.txt`.
