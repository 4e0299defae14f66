# old-disk-console-expires

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A console was restored from just before its renewal. It was refused another, and shut out at its certificate's end.
- **Cause:** The fix of [old-disk-scheduler-expires](old-disk-scheduler-expires.md) left out viewers and operators.
- **Fix:** It covers every role that renews.
- **Cost:** A copy of such a key can renew once its holder has been silent for a day, with an alarm on the timeline.
- **Test:** `tests/bugs/cluster/old-disk-console-expires.py`, which fails on `215113ca`.
