# rehearsal-boots-oust-live

State: fixed. Rank 2.

- **Found by:** a model tester, on `55ec382`.
- **How it showed:** A restore was rehearsed with copies of the `identity` folders, and cleaned up by the manual. When one of those spares stood in, every live replica exited.
- **Cause:** The fixes of [wiped-replica-exits-once](wiped-replica-exits-once.md) and [replaced-twin-counts-again](replaced-twin-counts-again.md) together. The copies brought the live boots into the rehearsal, whose own then passed for their successors.
- **Fix:** The `identity` folder holds only the replica's own starts, in `own-boots`. It uses those to know word of itself, and tells no one of them.
- **Cost:** A replica that loses its state forgets the others' boots, as with any lost disk.
- **Test:** `a_rehearsals_starts_never_pass_for_the_successors_of_live_ones` in `crates/registry/src/peers/tests.rs`, seen to fail without the fix.
