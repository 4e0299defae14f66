# queued-forecasts-pass-for-one

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [restart-over-roll-holds](restart-over-roll-holds.md).
- **How it showed:** Two forecasts were renamed in back to back while the area was stopped. The first changed the running row and the second dropped it. The row from before both stood: 147%, with no alarm. 0.4.0 does the same even while it runs, in two runs of two.
- **Cause:** A look at the folder comes 10 ms after a rename, or later, and finds only the last file. Both renames fall within one tick of the clock that stamps files.
- **Tried:** A running area [opened each file as it came](../folder-evidence.md#files-that-overtake-each-other), and held if the kernel's count showed that it had missed one. That brought three regressions. Two were mended, but [harmless forecasts cost a period its outputs](quick-forecasts-withdraw-outputs.md) in plain use. So it was undone for forecasts.
  Now the forecasts that were caught are taken in order, and a lost one only raises the warning. With `--running` the script held in two runs of three, and warned in the third.
- **What that left:** A running or briefly paused area, if the first forecast is written and replaced before the listener wakes. It can't tell that from a harmless pair, so it warns.
  For the stopped area, no fix is possible.
  The first forecast's bytes are gone, and the folder is the same as if only the second had come. On ext4 the stamps were equal in 100 of 100 single renames, and in 99 of 100 double ones.
  Neither side is safe: to hold after one forecast is [restart-over-roll-holds](restart-over-roll-holds.md), at 150% in plain use. So the outputs stand, and the warning `forecast` asks for a forecast with that period.
  Two that are written in place within one look pass for one too: 147%, with no warning (`--running --in-place`). The second overwrites the first's bytes.
- **Fix:** Each forecast is [a document of its own](../area-documents.md), so none is overwritten. For each period, the highest revision with such a row stands.
- **Test:** `a_row_that_was_changed_and_dropped_during_a_stop_stands` and `so_does_one_that_comes_after_the_forecast_that_dropped_it` in `crates/area/src/runner/tests/queues.rs`.
