# handover-refusal-voids-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** If the switches' states were on their way as the area moved, the outputs were invalid for about 5 s.
- **Cause:** "This copy doesn't run the area" counted as a refusal of the states.
- **Fix:** It counts as no answer, and a new incarnation is sent them at once. A move that stays untaken for 2 s still voids the outputs.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/handover-refusal-voids-outputs.py`, which fails on 0.6.0, and `a_copy_that_has_handed_over_refuses_nothing_and_its_successor_is_told_at_once`.
