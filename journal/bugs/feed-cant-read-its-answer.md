# feed-cant-read-its-answer

State: fixed. Rank 3.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A feed that had been given the input folder's group couldn't read any `.ack`.
- **Cause:** Answers were drafted in `kept`, and got its group.
- **Fix:** They are drafted beside their documents.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/feed-cant-read-its-answer.py`.
