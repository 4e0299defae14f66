# queued-switch-is-lost

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** Two `ties.csv`, each with one switch, were renamed in back to back. One switch never reached the registry, with no alarm, in two runs of four. With 50 ms between them all are taken.
- **Cause:** A file was replaced before the listener could open it. The inbox knew that it had missed one, but the area didn't heed that.
- **Tried:** For a running or paused area, in [three parts](../folder-evidence.md#files-that-overtake-each-other). A draft that waits in the folder is opened before its rename. Renames that inotify joins are counted by fanotify.
  After a loss, each tie that the next file lacks is in doubt, and the area holds until a file has a row for it (`state/losses.rs`). The record keeps that, for a restart or a successor.
- **What that left:** A stopped area. One file and two leave the same folder, and there is no earlier `ties.csv` to keep a hard link to. To hold after any file that lacks a tie would stop the area for one switch over a restart. The same goes for a folder with no listener.
  A sender that has been repeating its rows is taken to send whole files. If it then sends a tie's first switch alone, and that file is lost, nothing is asked: the registry keeps the old feeder, and `/health` answers 200.
- **Fix:** Each file is [a document of its own](../area-documents.md). Its switches are reported in order of revision, after a stop too.
- **Test:** `every_switch_from_a_stop_is_reported_in_order_and_no_lower_one` in `crates/area/src/runner/tests/queues.rs`.
