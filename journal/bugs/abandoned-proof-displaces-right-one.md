# abandoned-proof-displaces-right-one

State: fixed. Rank 2.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** After a `force-join`, cycle numbers were used again while the standby was off. It took over, and `audit --proof cycle-N.proof` then failed at both copies. The right proofs were set aside, not deleted.
- **Cause:** Whichever copy is active decides which proof has a name, and the registry isn't asked.
- **Fix:** The active copy asks the registry about each proof that is set aside, and gives it the name if the cycle's schedule names its summary. The standby follows.
- **Cost:** The name is wrong from the comparison until the registry answers.
- **Test:** `tests/bugs/saved/abandoned-proof-displaces-right-one.py`, which failed without the fix.
