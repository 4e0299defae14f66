# glance-keeps-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead from reading the fix of `revoked-area-keeps-outputs`.
- **How it showed:** In a test, an area that stopped for a cause left its outputs while `explain --config` was reading its inputs.
- **Cause:** The command took a share of the outputs' folder, and so looked like a twin that would keep them true.
- **Fix:** It takes none.
- **Cost:** None.
- **Test:** `a_command_that_only_looks_keeps_no_outputs_past_a_stop` in `crates/area/src/runner/tests/following.rs`, seen to fail with the fix taken out.
