# miss-is-never-audited

State: open. Rank 3.

- **Found by:** a model that read the journal and the manual of 0.6.0.
- **How it showed:** `check` passes a summary whose `miss` has been edited to zero, though the room on the transmission grid rests on it.
- **Cause:** The verifier doesn't prove `miss` again.
- **Tried:** None yet.
- **Test:** `tests/bugs/certify/miss-is-never-audited.py`, an expected failure.
