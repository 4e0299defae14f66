# handover-keeps-old-operator

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a handover, the seller's key read the buyer's summary, and its process ended the buyer's.
- **Cause:** Access goes by the area's name, and a change of operator revoked nothing.
- **Fix:** `admin enrol` revokes every certificate of the area when its operator changes, and says so. The manual has the steps. The area's history still goes with it, and an area that feeds a tie still can't be retired, so can't be handed over, until its neighbour feeds it.
- **Cost:** The buyer's certificate must be signed after the enrolment. A program that calls `Enrol` itself must call `RevokeAll` too.
- **Test:** `tests/bugs/serving/handover-keeps-old-operator.py`, which failed on `0e0760a`.
