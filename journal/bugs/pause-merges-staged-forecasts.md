# pause-merges-staged-forecasts

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** One forecast was put in by `install`. In a later pause two were renamed in from another folder, and passed for one. An old row stood: 147%, with no alarm.
- **Cause:** The kernel joins like events, so a watch on the file itself keeps two renames apart. That watch was renewed only after a rename, and not for a file that was made anew.
- **Fix:** It is renewed whenever the name gets or loses a file. With no such watch, one event is not taken as proof of one file.
- **Cost:** None found.
- **Test:** `tests/bugs/deliveries/pause-merges-staged-forecasts.py`, and `crates/inbox/tests/unseen.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
