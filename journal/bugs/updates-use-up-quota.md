# updates-use-up-quota

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The 361st update of a cycle was refused at 64 MB, and the area was on fallback at the gate.
- **Cause:** It sent each summary at once, and kept nothing in reserve.
- **Fix:** Once a quarter of the quota is left, it is spread until past the gate (`station/ration.rs`). A restart [forgot the count](restart-forgets-ration.md).
- **Cost:** After 48 MB in one cycle, each summary waits some seconds.
- **Test:** `summaries_count_against_the_quota_and_wait_when_little_is_left` in `crates/area/src/runner/tests/readings.rs`, seen to fail with the fix taken out. A test in `ration.rs` plays a cycle of input every second.
