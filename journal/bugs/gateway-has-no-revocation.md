# gateway-has-no-revocation

State: open. Rank 2.

- **Found by:** a model, reading the manual, which admits it.
- **How it showed:** A master whose certificate its authority has revoked starts data transfer.
- **Cause:** The gateway reads no list of revocations, and has no list of names.
- **Fix:** None. Either list would do. Until then, replace the authority and all of its certificates.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/gateway-has-no-revocation.py`, an expected failure. It appends the revocations to the authority's file. A fix with a setting of its own must set that in the script.
