# hung-half-cut-leader-stops-all

State: fixed. Rank 1.

- **Found by:** a model tester, in a random load on `3027a093`.
- **How it showed:** The leader's disk hung, and its link to one of two followers was cut. Nothing was saved or published, though the followers were a sound majority.
- **Cause:** Heartbeats wait for no disk, so the leader and one follower kept the lease, though only one of them could sync.
- **Fix:** A leader whose entry hasn't committed for 2 s hands over to a follower that has saved it and can call more replicas. So it also mends a hung disk at a follower that the leader needs. Giving way at any stall was rejected, since disks that are all slow would then elect for ever.
- **Cost:** The script's schedule comes after about 7 s. It doesn't help where the only follower that has the entry calls as few replicas as the leader.
- **Test:** `tests/bugs/serving/hung-half-cut-leader-stops-all.py`, which fails on 0.6.0, and `a_leader_that_is_partly_cut_off_gives_way_when_a_disk_that_it_needs_hangs` in the simulation.
