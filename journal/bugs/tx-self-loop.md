# tx-self-loop

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A branch from a bus to itself lost its 50 Mvar of charging.
- **Cause:** It was dropped.
- **Fix:** It is modelled like any other.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/equipment.rs`, `a_branch_from_a_bus_to_itself_gives_its_charging`. Seen to fail without the fix.
