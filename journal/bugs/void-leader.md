# void-leader

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Two replicas of five started within 4 ms and did not join. One of the other three led and sent nothing, for ever.
- **Cause:** A candidate with a void ballot won just as it was told to stand again. openraft ignores that order on a leader, and nothing looked
  again until the next start.
- **Fix:** A void ballot is looked for every 100 ms until it is given up (`Peers::void_ballot`).
- **Cost:** That race costs 0.1 s more than an election.
- **Test:** `a_void_ballot_is_reported_until_it_is_given_up` in `crates/registry/src/peers/tests.rs` fails without the fix. The simulation did not
  meet the race in 5,200 double starts without the fix, so `tests/bugs/serving/void-leader.py` stays.
