# switched-in-battery-keeps-old-charge

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** A battery that only `switching.csv` joined to a section kept its old reading through a switch.
- **Cause:** The section was worked out from the network file's own switch states.
- **Fix:** It also has what lies behind the tie as the network is now switched, with the other ties as they are or open.
- **Cost:** Four more walks of the network for each tie that has switched, when a day is made.
- **Test:** `a_section_has_what_live_switching_joins_to_it` in `crates/area/src/runner/tests/unknown.rs`, seen to fail with the fix taken out.
