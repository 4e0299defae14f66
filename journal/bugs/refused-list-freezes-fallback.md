# refused-list-freezes-fallback

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a typo in `switching.csv`, the fallback stayed at an old reading.
- **Cause:** The gateway withheld the meter, to make a wrong summary lapse.
- **Fix:** The area withdraws the summary itself, and the meter always goes. See [gateway-points](../gateway-points.md).
- **Cost:** None.
- **Test:** `tests/bugs/gateway/refused-list-freezes-fallback.py`, which the tester saw fail on `7cef2689`. Also
  `an_area_that_refuses_a_breaker_has_no_valid_outputs_and_still_gets_its_meter` in `crates/gateway/src/tests/inputs.rs`, which uses the new
  messages and so was not run on the old code.
