# rerouted-replica-limps-for-ever

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A limping replica got its full link back, with a round trip that was 12 ms longer. It still limped and failed `/health` 75 s later.
- **Cause:** The usual round trip isn't measured again while a replica is slow, and only 6 ms more are allowed.
- **Tried:** None yet.
- **Test:** `tests/bugs/serving/rerouted-replica-limps-for-ever.py`, an expected failure.
