# gateway-has-no-revocation

State: fixed. Rank 2.

- **Found by:** a model, reading the manual, which admits it.
- **How it showed:** A master whose certificate its authority has revoked starts data transfer.
- **Cause:** The gateway reads no list of revocations, and has no list of names.
- **Fix:** Lists of revocations in the authority's file count, for masters and sources. rustls's own check was tried first, and refused OpenSSL's default list.
- **Cost:** A new list needs a restart.
- **Test:** `tests/bugs/gateway/gateway-has-no-revocation.py`, which failed without the fix.
