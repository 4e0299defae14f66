# new-network-moves-lock

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A reordered export passed a lock to a working regulator, and a bus reached 1.085 pu against 1.06.
- **Cause:** Nothing checked `locked`.
- **Fix:** A controller is known by the equipment that it moves, and locks are checked with all other references.
- **Cost:** None.
- **Test:** `no_export_moves_a_reference_of_any_kind_unnoticed` in `crates/grid/tests/inputs/renumbering.rs`. It was written with the fix,
  and only the script was seen to fail without it.
