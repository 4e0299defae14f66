# solar-error-breaks-held-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A fallback passed with its line at 98%. Sun that fell short by the stated 20% took it to 127%.
- **Cause:** A fallback, and outputs that were aimed again, had one power flow on the forecast.
- **Fix:** `certificate::Judge` proves every first period as a summary's periods are proved. If that fails, so does the result, and the area writes the safest outputs that it has, marked `unscheduled`.
- **Cost:** Fallbacks with no room for the stated errors now fail. `now.csv` may have a further column.
- **Test:** `a_fallback_has_room_for_the_stated_errors_or_fails_with_the_safest_outputs` in `crates/area/src/runner/tests/margins.rs`, seen to fail with the fix taken out.
