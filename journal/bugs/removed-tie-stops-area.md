# removed-tie-stops-area

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** A switch that came after `remove-tie` waited for good, and the area had no summary, even once the tie was out of its config. [Its receipt](receipt-of-removed-tie-stops-area.md) did the same.
- **Cause:** Only a broken rule counted as a refusal, and the answer here is "not found".
- **Fix:** That counts too.
- **Cost:** None.
- **Test:** `a_waiting_switch_of_a_tie_that_has_gone_is_dropped` in `crates/area/tests/ties`, seen to fail with the fix taken out.
