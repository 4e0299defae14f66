# move-forgets-old-answers

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** After a move, the retry of a replaced list that had 200 got 409, with an alarm.
- **Cause:** A copy was told only of those retired documents that it held.
- **Fix:** A copy that remembers fewer names of a file gets them all. The meter's are left out, since a copy that knows such a name is taken to have its rows. So the retry of a meter document whose every row has been replaced still gets 409 after a move.
- **Cost:** Up to 200 kB for each file, once for each new copy.
- **Test:** `a_new_copy_learns_the_names_that_were_retired_before_it`, and `tests/bugs/deliveries/move-forgets-old-answers.py`.
