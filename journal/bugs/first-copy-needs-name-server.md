# first-copy-needs-name-server

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** With look-ups hanging, three healthy replicas of five couldn't save a follower's first upload, so no schedule was published.
- **Cause:** Each dialler kept its own last answers. The one for payloads had never dialled, though the one for votes knew every address. A client's move to another replica, and any restart, lost them likewise.
- **Fix:** A process's diallers share their answers, and save them beside its key.
- **Cost:** After a restart, a look-up that takes over 100 ms may send the first dial to an old address.
- **Test:** `a_known_address_outlasts_a_restart_while_the_name_server_is_dead` in `crates/protocol/tests/dialling.rs`, and `every_dialler_of_a_process_shares_what_is_known` in `crates/protocol/src/grpc/names.rs`.
