# drain-waits-for-registry

State: fixed. Rank 3.

- **Found by:** a model tester, on a build of 0.7.0. On 0.6.0 the drain ends at once.
- **How it showed:** With the registry out of reach, `pool drain` of a machine that had only a standby waited out its patience. It said that the other copy "lacks its newest proofs", though both archives were whole.
- **Cause:** A standby keeps a proof that the active copy has dropped until two more offers of the archive have come, and none was due for five minutes. Until then only the registry could clear it for a drain.
- **Fix:** The active copy offers its proofs whenever it drops one. While the standby keeps such a proof, it says so at each survey, and both offers are made again. Where only the registry can tell, as for a proof that the standby made itself, the drain says that.
- **Cost:** A drain just after a cycle may wait for two surveys, or 10 s, if the registry is down.
- **Test:** `tests/bugs/copies/drain-waits-for-registry.py`.
