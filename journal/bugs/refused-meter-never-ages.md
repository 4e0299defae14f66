# refused-meter-never-ages

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Readings in kW kept the last good one alive past `max_age.meter_s`.
- **Cause:** The file was accepted first, and its age counted.
- **Fix:** It is refused on arrival, so the last good file and its time stay.
- **Cost:** None.
- **Test:** `crates/area/src/runner/tests/in_force.rs`, `a_restart_after_any_refused_file_finds_the_same_inputs_in_force`. It failed with the fix taken out.
