# idle-connections-blind-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** 1,100 idle connections to an area's metrics port or local API left it unable to read its inputs or write outputs.
- **Cause:** Every HTTP port was served with no cap.
- **Fix:** `protocol::web::serve` serves metrics, both local APIs and the console. Each holds at most 128 connections, and closes the longest idle for a new one. There is no idle time-out, so a program that keeps its connection open goes on working.
- **Cost:** These ports speak only HTTP/1.
- **Test:** `idle_connections_to_a_web_port_give_way_to_new_ones` in `crates/protocol/tests/hoarding.rs`. The Rust test failed with the fix taken out.
