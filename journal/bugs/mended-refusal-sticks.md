# mended-refusal-sticks

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Outputs stayed invalid after a list was mended, while its points were invalid.
- **Cause:** Only a delivery cleared a refusal, and none was tried with no believed point.
- **Fix:** Every point is repeated, and a refused file refuses no point. See [gateway-points](../gateway-points.md).
- **Cost:** None.
- **Test:** `tests/bugs/gateway/mended-refusal-sticks.py`, which the tester saw fail on `7cef2689`. Also
  `an_area_that_refuses_a_breaker_has_no_valid_outputs_and_still_gets_its_meter` in `crates/gateway/src/tests/inputs.rs`, which uses the new
  messages and so was not run on the old code.
