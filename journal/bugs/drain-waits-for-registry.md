# drain-waits-for-registry

State: open. Rank 3.

- **Found by:** a model tester, on a build of 0.7.0. On 0.6.0 the drain ends at once.
- **How it showed:** With the registry out of reach, `pool drain` of a machine that had only a standby waited out its patience. It said that the other copy "lacks its newest proofs", though both archives were whole.
- **Cause:** The standby keeps a proof that the active copy has already dropped. `legacy` in `crates/area/src/runner/pair/manifest.rs` lists it until the registry has been asked about it, and that call's failure is only logged at debug level.
- **Tried:** None yet.
- **Test:** `tests/bugs/copies/drain-waits-for-registry.py`, an expected failure.
