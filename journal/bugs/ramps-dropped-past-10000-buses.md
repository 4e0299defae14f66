# ramps-dropped-past-10000-buses

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** A unit moved 1,357 MW against a ramp of 400, with no violation listed.
- **Cause:** An oversize schedule withholds all of the grid's outputs, so the next has no origin.
- **Fix:** It keeps the generators' P, and the guards if they fit. The schedule's ID is that of the whole, and the ledger's digest of the payload covers the extract.
  `study --save` takes it too. The tester's script now shows a step of 400 MW.
- **Cost:** Such a schedule is larger in the registry, by about 400 bytes a generator and its guards.
- **Test:** `a_schedule_too_large_for_the_registry_leaves_its_outputs_and_guards_to_the_next` in `crates/scheduler/src/plan.rs`.
