# backlog-of-readings-blinds-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** Behind 8,640 meter and charge documents, wrong outputs stood for over 30 s, and `/health` didn't answer.
- **Cause:** Each look-up scanned all documents, each document had an errand under way at once, and one look kept them all before the next began.
- **Fix:** The store is searched by range. A look takes other files first, and readings for at most 0.5 s. Readings are answered in a lane of their own, 128 at a time, and none is retired while it could be forgotten unanswered. The wrong rows now stand for 0.9 s.
- **Cost:** None.
- **Test:** `a_list_is_answered_before_a_backlog_and_each_reading_once_in_order`, and `tests/bugs/deliveries/backlog-of-readings-blinds-area.py`.
