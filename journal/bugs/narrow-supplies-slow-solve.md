# narrow-supplies-slow-solve

State: open. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** With 120 areas whose supplies were narrow and unlike, the schedule took 30 s against 1.1, and the drill found promise 3 broken.
- **Cause:** The log showed five solves of the whole day, of 5 to 16 s each. They dropped 13 areas before the first, and then 11, 4, 2 and 21. Each solve had a violation, so it ran the strict solve and the
  search from distant starts. Nobody was taken back, so an area could be on fallback for a clash with areas that had since gone too.
- **Fix:** The rounds are now ordinary solves of the first period alone, and each supply that was given up is then tried again. Later periods keep the supplies that they can with the areas on plan, so the
  day's one solve has nothing that it can't keep. An area whose supply that solve keeps after all is taken back. Now 32 areas fall back, where 51 did, and the schedule took 5.7 s against 2.8 on busy cores.
- **What failed:** Finding the later periods' clashes with the areas free to help took 11 s, since a solve of the whole day is slow while it has a violation.
- **Cost:** After a clash, a later period may list a miss that the areas' help could have avoided. The choice of who falls back is greedy: no one more can be kept, but another choice might keep more. A fleet with any supply narrower than its bus's limits pays one solve of a period.
- **Test:** `a_supply_is_taken_back_once_those_that_it_clashed_with_have_gone_and_the_day_is_solved_once`, in `crates/scheduler/src/plan/tests.rs`.
- **Second fix:** `no_area_that_is_dropped_for_its_supply_could_be_taken_back` has 380 areas on narrow bands, some of a single voltage. It showed two faults. A solve kept every supply by passing a bus's own limit, so each whole solve had a violation, and searched for less. The supply to blame is now found by halving.
  And trying each lost supply once isn't enough, since an area that is taken back helps its neighbours. They are now tried side by side, round after round, in up to 150,000 buses of solves where it was 20,000. On two seeds, 143 and 149 areas fall back, and none could be taken back.
- **What failed:** One round took 10 s, and left one area out that fitted. So did trying again only those that had missed by under 0.001 pu.
- **Still open:** That fleet's plan takes about 25 s on four busy cores, as it did before, nearly all in some 400 solves of the first period. On 2,869 buses only 52 are made, so more areas may fall back than must. No test shows either.
