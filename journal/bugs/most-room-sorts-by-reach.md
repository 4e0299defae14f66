# most-room-sorts-by-reach

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Under "Most room for more", a room of 0.000 came before 11.300.
- **Cause:** It sorted by the figure in brackets.
- **Fix:** It sorts by room, and then by that figure.
- **Cost:** None.
- **Test:** `test_areas_are_sorted_by_their_room_and_not_by_their_reach` in `crates/console/browser/test_day.py`.
