# appended-crl-is-ignored

State: fixed. Rank 2.

- **Found by:** a model tester, on `4b42f009`.
- **How it showed:** A revoked master was served, and `--check` was clean. The list was in DER, or was appended to a file with no last newline.
- **Cause:** The PEM reader skips all but the sections that begin a line.
- **Fix:** Lists count in PEM or DER, wherever they begin. A cut list, one in another wrapping, and any other binary data are refused.
- **Cost:** An authority's file with such data, or with a list that is commented out, no longer loads.
- **Test:** `tests/bugs/gateway/gateway-has-no-revocation.py`, which now tries eight forms, and failed without the fix.
