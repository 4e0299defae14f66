# balance-undoes-stop

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `pool stop`, given a second after another operator's `balance`, said that the areas were stopped. Four of six then ran.
- **Cause:** A move was planned from an old view, but stamped with the present time, so it outranked the stop.
- **Fix:** A move's stamp is one above the order that its giver saw, and none is given for a stopped area. `stop`, `start` and `retire` fail if a later order has overruled them.
- **Cost:** None. The orders' format is the same.
- **Test:** `tests/bugs/copies/balance-undoes-stop.py` and `a_move_undoes_no_stop_whether_or_not_it_has_heard_of_that`.
