# curves-behind-loops-refused

State: fixed. Rank 3.

- **Found by:** a model tester, with a generator of its own, before any release had it.
- **How it showed:** An area with 38 loops at low voltage and 101 rooftop Q(U) curves was refused as too steep, after 131 CPU seconds. Its curves send back 0.2 of a change in voltage, and its plan had 0.018 pu to spare.
- **Cause:** All that came back through a mesh counted by its size, all the way to the interface. A ring also took every gap below it by its size, at its worst bus.
- **Fix:** [The mesh's root solves for it](../../docs/internals/responses.md#the-slope), such a mesh is never a ring, and the tube takes its strays from the refined sweeps. It needed all three.
- **Cost:** Curves in a street grid can [still leave next to no set](curves-shrink-weak-sets.md).
- **Test:** `many_curves_behind_loops_or_on_weak_feeders_leave_much_of_a_set` in `crates/summariser/tests/summaries/responses.rs`.
