# guard-within-margin-dropped

State: fixed. Rank 2. It was in no release.

- **Found by:** A drill of 3,800 areas on 2,869 buses, on many machines.
- **How it showed:** The calm cycles ran to the limit of 70 steps, and were published as `stopped` 76 and 92 s after the gate, with no savings and a useless bound.
- **Cause:** A schedule leaves to the next cycle only the guards that are at 80% of their limits. That was judged without their margins, so a guard that bound with a margin of over a fifth of its rating was dropped. The next solve trusted what it was taught, and searched for no suspects. Its first review came at 2% of the cost, when the dispatch had used all of that room, and it never recovered. We first blamed the lack of a head start.
- **Fix:** The margin counts too. On a replay of that fleet, a solve that had no proof after 76 steps has one after 25 to 28.
- **Cost:** More guards are published.
- **Test:** `a_guard_that_binds_only_by_its_margin_is_carried`, in `crates/optimiser/src/secure/carry.rs`.
