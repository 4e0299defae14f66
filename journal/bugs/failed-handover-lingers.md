# failed-handover-lingers

State: fixed. Rank 3.

- **Found by:** a model tester's script. No release has it.
- **How it showed:** A handover failed, since the standby had just lost the registry. It got that back 30 s later, when it had missed an outage, and displaced the sound copy. The area had no outputs.
- **Cause:** It tried its claim for ever, with the token that it had been lent.
- **Fix:** It gives that claim up after 5 s, and confers afresh.
- **Cost:** None. A handover that is still running lends the token again.
- **Test:** `a_handover_that_has_failed_moves_nothing_later` in `crates/simulation/src/plant/pair.rs`.
