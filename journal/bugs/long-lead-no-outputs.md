# long-lead-no-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With `lead_s = 1200` every result passed, and no running period had outputs. The line was at 150% with no alarm.
- **Cause:** The orders before the newest were kept only if their period had begun.
- **Fix:** Every period that has yet to end keeps its orders, and `running.csv` has the rows of all but the newest.
- **Cost:** `running.csv` may hold several periods, so a reader must go by `time`.
- **Test:** `every_period_keeps_its_outputs_however_early_the_gates_close` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out. `tests/bugs/outputs/long-lead-no-outputs.py` has a real scheduler's clock.
