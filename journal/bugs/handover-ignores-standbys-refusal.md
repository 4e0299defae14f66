# handover-ignores-standbys-refusal

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A handover went to a standby that had refused a list, and the area had no outputs.
- **Cause:** Any trouble of the active copy's excused the standby's.
- **Fix:** A standby that can have no outputs is excused only if the active copy can't either.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/handover-ignores-standbys-refusal.py`.
