# down-over-gate-drops-running

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area that was down over a gate dropped the running period with 5 minutes to go. The line went to 150% with no alarm.
- **Cause:** New orders were compared with those aimed in this process, and not with the saved ones.
- **Fix:** The orders of every unfinished period are saved, and a process starts from them.
- **Cost:** `state/following` has format 3. Format 2 is still read.
- **Test:** `it_keeps_them_if_the_area_was_down_over_the_gate` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
