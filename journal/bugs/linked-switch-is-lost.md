# linked-switch-is-lost

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.5.0.
- **How it showed:** An SFTP client renamed in two `ties.csv`, 3 ms apart. One switch never reached the registry, with no alarm.
- **Cause:** OpenSSH serves a rename by `link` and `unlink`, which the count of renames didn't see.
- **Fix:** Each file is [a document](../area-documents.md) with its own name, so none replaces another.
- **Test:** `every_switch_from_a_stop_is_reported_in_order_and_no_lower_one` in `crates/area/src/runner/tests/queues.rs`.
