# second-start-trusts-restored-inputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a restore, a second start dated the old list as new: 124%.
- **Cause:** Only the journal's own date told a copy, and the first start rewrote that.
- **Fix:** Each arrival enters [the delivery log](../deliveries.md) at once, whether or not the time is known.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/slow-restore-holds-successor.py --started-twice`.
