# gate-starved-by-small-calls

State: open. Rank 1.

- **Found by:** a model developer, with `fan_in --areas 9978 --replicas 1 calm`.
- **How it showed:** One replica on about one core, with 10,000 waiting clients, never published a schedule.
- **Cause:** The publication's steps queued among 20,000 pings and heartbeats a second.
- **Fix:** There is now [a budget of pings, and a runtime of their own for Raft and the gate](../crowds.md). With three replicas and 3,000 areas on one core, closing and publishing fell from 11 to 36 s to 2 to 6 s. It stays open until the case that showed it has been run again.
- **Cost:** A replica has twice the threads.
- **Test:** `fan_in jam`, which is timed and so not in CI.
