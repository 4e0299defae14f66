# deaf-area-loses-switch

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.5.0.
- **How it showed:** An area that got no inotify instance lost one of two quick switches, and said nothing.
- **Cause:** Only inotify could show that a file had been replaced unread.
- **Fix:** Each file is [a document](../area-documents.md) with its own name. The folder is only polled.
- **Test:** `every_switch_from_a_stop_is_reported_in_order_and_no_lower_one` in `crates/area/src/runner/tests/queues.rs`.
