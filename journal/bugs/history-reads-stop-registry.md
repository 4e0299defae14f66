# history-reads-stop-registry

State: fixed. Rank 1.

- **Found by:** a model tester, with a script.
- **How it showed:** 32 areas read their own history, within every limit. The gate closed 33 s late, after 14 elections.
- **Cause:** Any number of searches decoded pages on the threads that serve Raft.
- **Fix:** Reads of the past run on threads of their own, a few for each operator, and take turns on a quarter of the cores. See [the design](../overload.md).
- **Cost:** Each such read starts a thread, and an idle replica gives searches only those cores.
- **Test:** The tests of `crates/registry/src/api/lane.rs`.
