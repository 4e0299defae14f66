# narrow-room-refused

State: open. Rank 3.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** One of 380 areas was refused for a lower voltage limit that its plan keeps by 0.00033 pu, with every load's error of 8% pointing the worst way.
- **Cause:** A sweep lets each error point the worst way for every branch in turn. Over that bus's 42 branches, Σ|z| in place of |Σz| alone takes about 0.00022 pu. The bounds on the losses presumably take the rest.
- **Fix:** The verifier now sweeps from the bus outwards. [An appeal to it](../appeals.md) certified such a feeder with 0.00003 pu to spare, but could take minutes on others, and was undone.
- **Cost:** None. Such an area gets its fallback, and the message names the limit.
- **Test:** `tests/bugs/certify/narrow-room-refused.py`, an expected failure. Its feeder is made for the purpose, with the same room and number of branches.
