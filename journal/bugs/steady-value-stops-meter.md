# steady-value-stops-meter

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A steady Q stopped the whole meter after `max_age_s`.
- **Cause:** c104 answers with the time of the last change, which was taken for the value's age.
- **Fix:** An answer's age counts from when it came.
- **Cost:** A source that answers with a frozen value and good quality is believed.
- **Test:** `tests/bugs/gateway/steady-value-stops-meter.py`, which the tester saw fail on `7cef2689`. Also
  `an_answer_keeps_a_value_fresh_though_its_tag_is_old_and_hides_no_event_whose_tag_is_late` in `crates/gateway/src/tests/inputs.rs`, which
  uses the new messages and so was not run on the old code.
