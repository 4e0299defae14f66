# queued-forecasts-pass-for-one

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [restart-over-roll-holds](restart-over-roll-holds.md).
- **How it showed:** Two forecasts were renamed in back to back while the area was stopped. The first changed the running row and the second dropped it. The row from before both stood: 147%, with no alarm. 0.4.0 does the same even while it runs, in two runs of two.
- **Cause:** A look at the folder comes 10 ms after a rename, or later, and finds only the last file. Both renames fall within one tick of the clock that stamps files.
- **Fix:** A running area [opens each file as it comes](../folder-evidence.md#files-that-overtake-each-other), and takes them all in order. That covers readings and switches too. If it was paused or too slow, the kernel's count shows that one was missed, and it holds.
- **Cost:** A thread for each folder. A period has no outputs if its row was dropped just after a forecast that was missed, even a harmless one. After a stop over a forecast, there is a warning while a dropped row is used.
- **Test:** `crates/inbox/tests/unseen.rs`, and `tests/bugs/deliveries/queued-forecasts-pass-for-one.py` with `--running` or `--paused`.
- **Left:** The stopped area, for which no fix is possible. The script with no flag is an expected failure.
  The first forecast's bytes are gone, and the folder is the same as if only the second had come. On ext4 the stamps were equal in 100 of 100 single renames, and in 99 of 100 double ones.
  Neither side is safe: to hold after one forecast is [restart-over-roll-holds](restart-over-roll-holds.md), at 150% in plain use. So the outputs stand, and the warning `forecast` asks for a forecast with that period.
