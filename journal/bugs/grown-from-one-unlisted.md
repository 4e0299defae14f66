# grown-from-one-unlisted

State: open. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A cluster of one was grown to three, with no change to the first one's config. Rolled back, that one served alone and denied an acknowledged version.
- **Cause:** The fix of `grown-from-one-rolls-back` rests on the config, and `add-replica` doesn't check it.
- **Fix:** Not yet tried.
- **Cost:** None.
- **Test:** `tests/bugs/history/grown-from-one-unlisted.py`. It is an expected failure.
