# put-accepts-refused-input

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A reading in kW or a short forecast got 200, and displaced the good file.
- **Cause:** The inbox only parsed. The checks against the cycle came later.
- **Fix:** `Reader::admit` runs in the one judgement, for `PUT` and the folder, and refused files are judged again when the cycle moves. An area that is cut off also goes by its clock. At first I moved the cycle on only with the next study, so a forecast for the next cycle was refused just after a pass. Two older tests showed that.
- **Cost:** A forecast that lacks the open cycle's first period gets 422 if it is sent before that cycle has ended.
- **Test:** `crates/area/src/runner/tests/in_force.rs`, `a_restart_after_any_refused_file_finds_the_same_inputs_in_force`. It failed with the fix taken out.
