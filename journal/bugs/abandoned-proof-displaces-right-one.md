# abandoned-proof-displaces-right-one

State: open. Rank 2.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** After a `force-join`, cycle numbers were used again while the standby was off. It took over, and `audit --proof cycle-N.proof` then failed at both copies. The right proofs were set aside, not deleted.
- **Cause:** Whichever copy is active decides which proof has a name, and the registry isn't asked.
- **Fix:** None yet.
- **Test:** `tests/bugs/saved/abandoned-proof-displaces-right-one.py`.
