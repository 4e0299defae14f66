# late-reading-unpays-own-period

State: fixed. Rank 1.

- **Found by:** a model, by reading. A model developer reproduced it.
- **How it showed:** Clocks fell behind for a while, so a period that was passed and read was skipped again. One late reading for it took its payment from 6.75 to 0, where 6.38 was due.
- **Cause:** Any reading that was filed under the skip counted as proof that the period had come a second time.
- **Fix:** That now takes an event of the second pass that is dated within the period. Otherwise the first cycle stands, with the mean of both cycles' readings.
- **Cost:** Such a statement searches three cycles' events. If a period was metered during a leap ahead, and the registry records nothing all through the real one, the leap's cycle stands.
- **Test:** `tests/bugs/payments/late-reading-unpays-other-area.py --own`, which failed without the fix. `tests/bugs/cluster/leap-schedule-outlives-skip.py --read` guards the opposite case.
