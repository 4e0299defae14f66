# first-start-moves-outage

State: fixed. Rank 1.

- **Found by:** a model tester, on `eca8684c`.
- **How it showed:** A case with reordered rows came while a scheduler was stopped for its upgrade from 0.3.0. A standing outage moved to another branch with no alarm, and the right case was then refused.
- **Cause:** New files were judged only against the registry's, and it had none yet.
- **Fix:** Until a scheduler has seen inputs in the registry, it judges new files against its own last good ones.
- **Cost:** Until then, it reads those again for each judgement.
- **Test:** `with_an_empty_registry_a_case_that_moves_an_outage_is_judged_by_the_saved_files` in `crates/scheduler/tests/process/deliveries.rs`. Seen to fail without the fix.
