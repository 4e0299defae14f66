# interrogation-sends-cycle-early

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** During an interrogation, the new `cycle` came before about 490 of 600 new outputs.
- **Cause:** Answers came from the live image, whatever the master was owed.
- **Fix:** A read or an interrogation waits at a `cycle` until its area's orders are sent. `cycle` is also sent again after outputs are
  replaced within a period.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/interrogation-sends-cycle-early.py`, which the tester saw fail on `7cef2689`. Also
  `a_cycle_follows_replaced_outputs_even_if_it_is_asked_for`, which was not run on the old code.
