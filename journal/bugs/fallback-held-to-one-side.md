# fallback-held-to-one-side

State: fixed. Rank 3.

- **Found by:** an existing test, once other changes had moved its targets.
- **How it showed:** For a fallback beyond the transformers, the nearest safe exchange was 19 MW to one side of one that is safe.
- **Cause:** The judge refused the lane that aimed straight at the target, for a tap step, and a stray lane passed. The search from the centre ran only if none did, and could itself run out of steps.
- **Fix:** It also runs when the straight lane is refused, and goes on while its lane is unsettled.
- **Cost:** A few more judgements in that case.
- **Test:** `a_fallback_beyond_the_transformers_gets_safe_outputs_near_the_edge`.
