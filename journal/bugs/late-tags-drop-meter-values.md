# late-tags-drop-meter-values

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With tags 40 s late, events were dropped for 40 s after each interrogation.
- **Cause:** As for `replay-keeps-older-event`.
- **Fix:** Tags are compared with tags.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/late-tags-drop-meter-values.py`, which the tester saw fail on `7cef2689`. Also
  `an_answer_keeps_a_value_fresh_though_its_tag_is_old_and_hides_no_event_whose_tag_is_late` in `crates/gateway/src/tests/inputs.rs`, which
  uses the new messages and so was not run on the old code.
