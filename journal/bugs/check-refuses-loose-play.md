# check-refuses-loose-play

State: fixed. Rank 3.

- **Found by:** a model developer, in 1 of 4,840 random areas with a regulator, on `c118aa5a`.
- **How it showed:** `check` refused a fresh, safe summary: "its tolerance is too large". `check --quick` passed it. The area had a long, weak feeder and a load error of 60%.
- **Cause:** `check` assumed that the prover's bound on the dead bands' play is within three times the verifier's. Here they were 81 and 27 kVA.
- **Fix:** A larger tolerance stands if it is just what the fast prover declares. The verifier still proves the period alone.
- **Cost:** One fast proof more, in such a check.
- **Test:** `a_play_that_the_verifier_bounds_far_lower_is_no_reason_to_refuse` has that area, and also shows that a tenth more tolerance is refused.
