# outage-hides-dead-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`. A new scenario then showed the case of quick elections.
- **How it showed:** An area had been dead for 124 s, of which the registry served for 90, and the gate named its summary.
- **Cause:** The count of its silence was dropped after 30 s with no leader. A leader from an empty disk overwrote its followers' counts. And a count under 4 s was not passed on, nor any beyond 52 s, so leaders that changed every few seconds never reached the minute.
- **Fix:** No count is dropped. Only one that is over 5 s old is cut to 52 s. A starting replica asks for the others' counts, and followers give the leader theirs. A new leader begins to count at once.
- **Cost:** One more call at a start. Time in elections still doesn't count, so with a new leader every 6 s the minute takes about 90 s.
- **Test:** `neither_an_outage_nor_a_leader_from_an_empty_disk_hides_a_dead_area` in `crates/simulation/tests/scenarios/roll.rs`, and `a_crash_loop_loses_no_client_and_hides_no_dead_area` in `clients.rs`. Both failed before, as did the tester's script.
