# explain-misses-fallback

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `explain` said that no gate had put an area on fallback, once 10,000 of its events had followed.
- **Cause:** It read one list, which held only the newest 10,000 and didn't say so.
- **Fix:** The Rust client's lists go on to the end: see [timeline-drops-events](timeline-drops-events.md). Frequent meter readings could also fill the 30 lines that lead up to a fallback, so only the last reading is shown.
- **Cost:** One more call for each 10,000 events.
- **Test:** `a_timeline_is_whole_past_the_limit_of_one_call` in `crates/registry/tests/api/lists.rs`, seen to fail without the fix. `readings_do_not_crowd_out_the_cause` in `crates/flexgate/src/commands/explain.rs` covers the readings.
