# released-area-called-revoked

State: fixed. Rank 3.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** An area that was retired and then released was on fallback because "its identity was revoked".
- **Cause:** Retiring and revoking left the same reason.
- **Fix:** Retiring leaves its own. Entries of log version 5 keep the old one.
- **Cost:** None.
- **Test:** The transcript `silence.txt`.
