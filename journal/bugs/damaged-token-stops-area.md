# damaged-token-stops-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A damaged `api-token` stopped every start, or left a token that no request could carry.
- **Cause:** Only a missing or blank one was replaced, and it was never synced.
- **Fix:** One that isn't printable text is replaced, durably.
- **Cost:** None.
- **Test:** `crates/documents/tests/documents/token.rs`. It failed with the fix taken out.
