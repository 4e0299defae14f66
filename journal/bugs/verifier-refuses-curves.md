# verifier-refuses-curves

State: fixed. Rank 3.

- **Found by:** its author and a model reviewer, before any release had it.
- **How it showed:** `check --verifier-only` refused 12 of the reviewer's 439 stored summaries, and 1 of the author's 681, all with Q(U) or P(U). The reviewer's replay found each of its own safe.
- **Cause:** The prover bounds [the gaps](../../docs/internals/responses.md#the-gap) before its pulls, and the verifier after. A gap's bound is first order and jumps at a knee, so neither is always the tighter. In three of the twelve, a witness itself failed across the band.
- **Fix:** The verifier [halves the edges, and the band](../../docs/internals/verifier.md#when-a-period-fails-retries-skeleton), that it can't confirm. It also bounds a flow by its responses' ranges, as the prover does. See [the journal](../curves-at-scale.md#the-verifier).
- **Cost:** Such a period takes one more try for each round of halving. So does a false claim, before it is refused.
- **Test:** `the_verifier_confirms_witnesses_that_were_pulled_past_a_knee` in `crates/summariser/tests/summaries/responses.rs`.
