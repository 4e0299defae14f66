# leap-dates-added-tie

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`. No release has it.
- **How it showed:** A tie was added while the replicas' clocks were a day fast. Once they were right, every switch disputed it, and neither neighbour could save a summary.
- **Cause:** Each switch seemed to be from well before the tie was added.
- **Fix:** A tie counts as added no later than the entry that is being applied.
- **Test:** `tests/bugs/orders/leap-dates-added-tie.py`.
