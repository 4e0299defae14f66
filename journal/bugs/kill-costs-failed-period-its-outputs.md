# kill-costs-failed-period-its-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area was killed between a `failed` and its outputs. After the restart it had none, at 140%.
- **Cause:** The second verification passed, the first result stood, and the orders then had no schedule.
- **Fix:** Whenever `failed` stands, the station gets the delivery, through `Site::make_do`.
- **Cost:** None known.
- **Test:** The script, which fails on `7cef2689`. `a_failure_that_an_earlier_process_reported_still_gets_its_safest_outputs` in
  `crates/area/src/runner/tests/failed.rs` covers the new call.
