# queued-forecasts-pass-for-one

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [restart-over-roll-holds](restart-over-roll-holds.md).
- **How it showed:** Two forecasts were renamed in back to back while the area was stopped. The first changed the running row and the second dropped it. The row from before both stood: 147%, with no alarm. 0.4.0 does the same even while it runs, in two runs of two.
- **Cause:** Both renames fall within one tick of the clock that stamps files.
- **Fix:** None. A tighter comparison can't help: on ext4 the two stamps were equal in 100 of 100 single renames, and in 99 of 100 double ones. The earlier fix stays, since without it every restart over such a forecast holds.
  Send queued forecasts by `PUT`, or keep the running period in each.
- **Test:** `tests/bugs/deliveries/queued-forecasts-pass-for-one.py`, an expected failure.
