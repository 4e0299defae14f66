# rehearsal-displaces-stored-proof

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** An area's config was copied for a rehearsal. `retrieve` then gave the rehearsal's proof of a live cycle.
- **Cause:** A rehearsal uses the same numbers, and the audit never asked whose proof had a name.
- **Fix:** A rehearsal writes nothing to the store, and prunes nothing. The audit compares the stored proof with the archive's.
- **Cost:** A rehearsal doesn't try out the store.
- **Test:** `tests/bugs/saved/rehearsal-displaces-stored-proof.py`, which failed without the fix.
