# crash-loop-starves

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With one replica restarting every 2 s and links of 20 Mbit/s, 12 of 120 summaries were saved in a minute.
- **Cause:** The leader refused every upload that any start had overlapped, even that of a replica which held no copy.
- **Fix:** A proposal names the processes that hold a copy, and only their own starts count against it (`Holders`, with `removed-replica-acks`).
  All 120 are now saved in 14.5 s.
- **Cost:** Each start still costs an election, which keeps a wiped follower from being counted, and begins again a snapshot that is on its way.
- **Test:** `a_start_voids_no_copy_on_another_replica` in `crates/simulation/tests/scenarios/payloads.rs` fails with the old rule put back.
