# successor-forgets-held-energy

State: fixed. Rank 3.

- **Found by:** a model developer, by reading, after [few successors had kept a summary](../pool-tail.md#an-idle-machine-takes-work) on the national day.
- **How it showed:** A successor made a summary again, though the last one answered its input.
- **Cause:** It builds the proof's day anew, and took what the batteries hold back from the record as it then stood. That changes with the running outputs, as in a storm, while the summary still covers the new day. So the digests differed.
- **Fix:** Failing that, it takes the figures from the day that the proof stores. The summary must still cover its own day.
- **Cost:** None.
- **Test:** `a_summary_is_inherited_though_the_energy_held_back_has_changed_since`. No run of real processes has shown the bug or the fix.
