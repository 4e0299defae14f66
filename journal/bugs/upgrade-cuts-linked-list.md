# upgrade-cuts-linked-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** `outages.csv` was a symbolic link. The first start removed it, and a later outage in its file went unseen, with the line at 124%.
- **Cause:** A link was removed like a plain file.
- **Fix:** It stays, and counts as refused once its file differs from what was last delivered through it. `deliver` leaves it too. A hard link can't be told from a backup's, and is still removed.
- **At a scheduler:** The same code leaves the link, and raises the alarm. `tests/bugs/deliveries/scheduler-cuts-linked-list.py` shows that.
- **Cost:** None.
- **Test:** `a_first_file_that_is_a_link_stays_and_is_refused_once_it_changes`, and `tests/bugs/deliveries/upgrade-cuts-linked-list.py`.
