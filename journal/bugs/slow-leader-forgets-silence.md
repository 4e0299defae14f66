# slow-leader-forgets-silence

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead: a dead area was found silent only after 108 s, amid replacements of replicas and about 24 s of outage.
- **How it showed:** In the simulation, an area had been dead for 45 s when all replicas restarted on slow disks. In 3 of 24 timings it was found silent 65 s after the election, and not 18 s.
- **Cause:** A new leader applies its log only once an entry of its own is saved. Until then it held the inherited count against an old ledger, and dropped what didn't match. After a few rounds its followers had dropped theirs too.
- **Fix:** A leader counts only once it has applied an entry of its own term. It collects notes meanwhile.
- **Cost:** Those rounds don't count as silence.
- **Test:** `a_leader_that_has_yet_to_apply_its_log_keeps_the_count` in `crates/simulation`.

We first guessed that the replacements lost the count. In 48 orders of two replacements and an outage, the area was found after 62 to 69 s besides the outage.
The tester's run wasn't kept, so we can't be sure that this was its cause. It fits: 24 s counted, 24 s of outage, and a whole minute anew.
