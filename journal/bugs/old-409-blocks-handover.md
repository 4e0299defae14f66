# old-409-blocks-handover

State: fixed. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** A copy that had answered one late document with 409 was not ready for a handover as the standby. `drain` and `balance` waited with no end, and `pool status` showed nothing wrong.
- **Cause:** That alarm counted as the copy's own trouble. So an active copy with a full disk wouldn't give way to it either, and the same alarm at the active copy excused a standby's real trouble. A standby's alarm also never ended, unless the next document was sent to it.
- **Fix:** It is a sender's fault, and no longer counts. It ends once the other copy has accepted that file's next document.
  The first fix was [undone for a failure that it hadn't caused](../pool.md#a-handover-that-seemed-to-lose-the-outputs).
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/handover-ignores-standbys-refusal.py`, and `a_409_leaves_a_standby_fit_and_its_alarm_ends_with_the_next_document_at_either_copy`.
