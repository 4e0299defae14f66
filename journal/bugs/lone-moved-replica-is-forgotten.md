# lone-moved-replica-is-forgotten

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A scheduler could reach only a replica that had moved. After a restart it reached none.
- **Cause:** A replica doesn't name its own new address, and the roster dropped one that nobody named.
- **Fix:** An address that was learnt stays while that replica answers there.
- **Cost:** None.
- **Test:** `tests/bugs/cluster/lone-moved-replica-is-forgotten.py`, which fails on `c7389557`. `a_moved_replica_is_kept_while_it_alone_answers` in `crates/protocol/src/client/roster.rs` was written with the fix, and not seen to fail.
