# standby-forgets-its-readings

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Readings that only the standby had got were gone after a handover.
- **Cause:** A shipment with an older `meter.csv` dropped every later row, and a standby sent none.
- **Fix:** Only rows that are dated in the future are dropped. A waiting copy sends its rows every 30 s with `AddReadings`, which can fill
  gaps but correct nothing.
- **Cost:** Two calls every 30 s from each standby. If both copies lack rows of one period and one is cut off for over half an hour, the
  mean of the fuller copy stands.
- **Test:** `a_feed_that_reaches_one_copy_at_a_time_loses_nothing` in `crates/area/tests/payments.rs`. That was written after the fix, and
  not seen to fail. The tester's script fails on `7cef2689`, and holds now.
- **Reopened:** Two copies' different parts of one period aren't joined after a cut of over 30 minutes. No test shows that case yet.
