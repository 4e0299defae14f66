# repeated-revoke-ends-new-key

State: fixed. Rank 3.

- **Found by:** a model tester, on `c118aa5a`.
- **How it showed:** A key was revoked and replaced after a backup. The steps for a restore repeated the revocation, which shut out the new key too.
- **Cause:** `revoke` covers all up to the present, and the manual didn't allow for that.
- **Fix:** Only the manual was wrong. It now gives `--keep` there, and has a repeated handover end with a new certificate.
- **Cost:** None.
- **Test:** `tests/bugs/cluster/repeated-revoke-ends-new-key.py` follows the new step. The program is unchanged, so it holds on `c118aa5a` too.
