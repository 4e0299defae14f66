# narrow-room-refused

State: fixed. Rank 3.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** One of 380 areas was refused for a lower voltage limit that its plan keeps by 0.00033 pu, with every load's error of 8% pointing the worst way.
- **Cause:** A sweep lets each error point the worst way for every branch in turn. Over that bus's 42 branches, Σ|z| in place of |Σz| alone takes about 0.00022 pu. The bounds on the losses presumably take the rest.
- **Fix:** The verifier now sweeps from the bus outwards, and a refused day [appeals to it](../appeals.md). A feeder of 42 branches is certified with 0.00003 pu to spare. Inside a loop the bound is as it was.
- **Cost:** Such a day takes about as long as `check`.
- **Test:** `tests/bugs/certify/narrow-room-refused.py`, and `last_resort.rs` in the summariser.
