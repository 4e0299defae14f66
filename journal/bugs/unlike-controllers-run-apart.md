# unlike-controllers-run-apart

State: fixed. Rank 1.

- **Found by:** a model tester who hadn't seen the code, on the fix of [manual-parallel-taps](manual-parallel-taps.md).
- **How it showed:** Two parallel transformers had like controllers on different `level`s, and a certified dispatch loaded one to 144%. With different `tol` it was 101%. A wide `tol` left the imported band.
  And `regulated_substation = false` passed a controller that was still in service: 112%.
- **Cause:** Only the controllers' voltages were compared, with each other and with the band. That setting was taken to lock them too.
- **Fix:** A `tol` above pandapower's default is a dead band. Parallel controllers must agree in all that decides when they act. Fixed taps need their controllers locked, as any others do.
- **Cost:** Those files are refused.
- **Test:** `a_controllers_tolerance_and_level_count` and `fixed_taps_need_their_controller_locked` in `crates/grid/tests/inputs/controls.rs`.
