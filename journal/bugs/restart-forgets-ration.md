# restart-forgets-ration

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An area that had used 49 MB of a cycle's quota restarted, used the rest, and had no summary at the gate.
- **Cause:** The count started at 0.
- **Fix:** From 4 MB on it is saved, in `state/quota`.
- **Cost:** A sync after each summary from then on, which nothing waits for. A lost `state` still forgets the count.
- **Test:** `a_restart_remembers_how_much_of_the_quota_is_used` in `crates/area/src/runner/tests/readings.rs`, seen to fail without the fix.
