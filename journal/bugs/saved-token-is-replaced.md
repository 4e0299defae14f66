# saved-token-is-replaced

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An `api-token` that was saved with a byte-order mark was overwritten by a random one, with no message.
- **Cause:** It was taken for a damaged file of the program's own.
- **Fix:** The mark is ignored. A pool's file that is still unreadable, as in UTF-16, is left alone and logged, and that machine's API then takes no token. The one from the key may be what the operator meant to end.
- **Cost:** None.
- **Test:** `tests/bugs/copies/saved-token-is-replaced.py`.
