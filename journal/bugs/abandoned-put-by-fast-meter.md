# abandoned-put-by-fast-meter

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [abandoned-put-undoes-meter-correction](abandoned-put-undoes-meter-correction.md).
- **How it showed:** With a meter's clock 40 s ahead, an abandoned `PUT` still undid a prompt correction.
- **Cause:** Its row's own date was later than the correction's arrival.
- **Fix:** Such rows count as older by as much as a meter's clock may be ahead.
- **Cost:** None.
- **Test:** `tests/bugs/payments/abandoned-put-by-fast-meter.py`, which failed before the fix.
