# hung-follower-blinds-scheduler

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** The disk of the follower that the scheduler called hung. The scheduler heard of the gate 21 s late, and the cycle was skipped.
- **Cause:** Since the fix of `slow-sync-stops-all`, heartbeats wait for no disk. So that follower went on saying that it served, and polls stayed with it.
- **Fix:** A follower stops serving once it has known of a committed entry for 2 s without applying it. Writes that it has passed on still wait, as they must when all disks are slow.
- **Cost:** A follower that is over 2 s behind fails `/health` until it has caught up.
- **Test:** `a_follower_whose_disk_hangs_sends_its_clients_elsewhere` in `crates/simulation/tests/scenarios/lasting.rs`, seen to fail without the fix.
