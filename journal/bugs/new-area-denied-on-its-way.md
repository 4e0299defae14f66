# new-area-denied-on-its-way

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** While a new area's folder was sent on, the API answered 422 for a moment, which a feed doesn't retry.
- **Cause:** The sender's report dropped the area before the receiver's had it.
- **Fix:** A machine denies no area that has left some report in the last 30 s, unless it is retired. Keeping it in the sender's report would have misled the choice of its standby.
- **Cost:** An area whose folders are deleted by hand gets 503 for 30 s.
- **Test:** `tests/bugs/copies/new-area-denied-on-its-way.py` and `an_area_is_not_denied_between_two_machines_reports`.
