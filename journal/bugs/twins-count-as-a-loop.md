# twins-count-as-a-loop

State: fixed. Rank 3.

- **Found by:** a model tester with its own generator, before any release had it.
- **How it showed:** Two like transformers in parallel, behind a tap changer, were refused as "a loop".
- **Cause:** The tracer takes parallel branches as a mesh, and has none behind a held bus.
- **Fix:** Behind a regulator, parallel branches of one ratio become one, whose limits keep each of theirs.
- **Test:** `parallel_branches_behind_a_regulator_are_no_loop` in `crates/grid/tests/inputs/regulators.rs`.
