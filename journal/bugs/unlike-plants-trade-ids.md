# unlike-plants-trade-ids

State: fixed. Rank 2.

- **Found by:** a model tester, on `78ef4cec`.
- **How it showed:** Unnamed plants of 1 and 3 MVA at one bus traded indices while their powers changed, and the `PUT` got 200. So did a file in which two buses each lost one of two like plants, and the rest were counted afresh.
- **Cause:** A device was looked for by all its figures, its power included. One of several like plants is never found again, so an id that passed to it looked like a move.
- **Fix:** Ratings alone now tell twins apart, and a new name with new ratings is another device. An id that changes its bus is refused if a like, unnamed plant has left the new bus, or come to the old one.
- **Cost:** Two like, unnamed units whose saved powers trade places are refused. So is an unnamed plant that really moves into a like one's place: deliver the two changes apart.
- **Test:** `ratings_tell_plants_at_one_bus_apart_whatever_their_powers`, `a_plant_that_seems_to_move_into_a_like_ones_place_has_taken_its_id` and `tests/bugs/networks/unlike-plants-trade-ids.py --shifted`. The last two fail on `c118aa5a`.
