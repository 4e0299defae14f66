# gate-starved-by-small-calls

State: fixed. Rank 1.

- **Found by:** a model developer, with `fan_in --areas 9978 --replicas 1 calm`.
- **How it showed:** One replica on about one core, with 10,000 waiting clients, never published a schedule.
- **Cause:** The publication's steps queued among 20,000 pings and heartbeats a second.
- **Fix:** [Pings have a budget, a very large fleet leaves them out, and Raft and the gate have a runtime of their own](../crowds.md). The same case, with the replica held to one core of a busy machine, published in 12.5 s and had its last result after 41 s. That core then took 230 s for the next cycle's summaries. It ran once, in the development profile.
- **Cost:** A replica has twice the threads.
- **Test:** `the_gates_callers_are_answered_while_the_fleet_has_every_thread` and `a_scheduler_keeps_its_connections_when_areas_fill_the_replica` in `crates/protocol`.
