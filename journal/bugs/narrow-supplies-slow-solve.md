# narrow-supplies-slow-solve

State: open. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** With 120 areas whose supplies were narrow and unlike, the schedule took 30 s against 1.1, and the drill found promise 3 broken.
- **Cause:** The log showed five solves of the whole day, of 5 to 16 s each. They dropped 13 areas before the first, and then 11, 4, 2 and 21. Each solve had a violation, so it ran the strict solve and the
  search from distant starts. Nobody was taken back, so an area could be on fallback for a clash with areas that had since gone too.
- **Fix:** The rounds are now ordinary solves of the first period alone, and each supply that was given up is then tried again. Later periods keep the supplies that they can with the areas on plan, so the
  day's one solve has nothing that it can't keep. An area whose supply that solve keeps after all is taken back. Now 32 areas fall back, where 51 did, and the schedule took 5.7 s against 2.8 on busy cores.
- **What failed:** Finding the later periods' clashes with the areas free to help took 11 s, since a solve of the whole day is slow while it has a violation.
- **Cost:** After a clash, a later period may list a miss that the areas' help could have avoided. The choice of who falls back is greedy: no one more can be kept, but another choice might keep more. On a grid of 2,869 buses only six are tried again,
  besides those that fit as the voltages stand. A fleet with any supply narrower than its bus's limits pays one solve of a period.
- **Test:** `a_supply_is_taken_back_once_those_that_it_clashed_with_have_gone_and_the_day_is_solved_once`, in `crates/scheduler/src/plan/tests.rs`.
SUPPLIES
