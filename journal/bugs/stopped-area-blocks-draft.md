# stopped-area-blocks-draft

State: fixed. Rank 3.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** With one of a pool's areas stopped, `--draft` added no row for any.
- **Cause:** It failed at the first area that gave no names.
- **Fix:** It leaves that area out, and says so. It still fails if none answers.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/stopped-area-blocks-draft.py`, which fails on 0.6.0.
