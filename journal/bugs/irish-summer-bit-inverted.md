# irish-summer-bit-inverted

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With `Europe/Dublin`, the summer bit was set in January.
- **Cause:** That zone calls winter its daylight saving.
- **Fix:** Summer is the season with the higher offset.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/irish-summer-bit-inverted.py`, which the tester saw fail on `7cef2689`.
