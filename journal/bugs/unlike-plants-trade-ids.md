# unlike-plants-trade-ids

State: open. Rank 2.

- **Found by:** a model tester, on `78ef4cec`.
- **How it showed:** Unnamed plants of 1 and 3 MVA at one bus traded indices while their powers changed, and the `PUT` got 200.
- **Cause:** A device was looked for by all its figures, its power included.
- **Fix:** Partly. Ratings alone now tell twins apart, and a new name with new ratings is another device. An id that passes to a like, unnamed plant at another bus still looks like a move.
- **Cost:** Two like, unnamed units whose saved powers trade places are refused.
- **Test:** `ratings_tell_plants_at_one_bus_apart_whatever_their_powers`. `tests/bugs/networks/unlike-plants-trade-ids.py --shifted` is an expected failure.
