# revoked-area-keeps-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After six starts, a revoked area's files still ordered 49 devices to follow its last schedule, with no alarm.
- **Cause:** It exited without touching them, and each start ended before the guard ran.
- **Fix:** Every exit for a cause withdraws them with an alarm, before or after the station has opened. A twin that shares the folder keeps them.
- **Cost:** A start that fails, as on a port that is taken, also withdraws them.
- **Test:** `an_area_that_stops_withdraws_its_outputs_unless_a_twin_keeps_them` in `crates/area/src/runner/tests/following.rs`, seen to fail with the fix taken out. `tests/bugs/outputs/revoked-area-keeps-outputs.py` shows it on real processes.
