# put-accepts-unknown-feeder

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A `PUT` of `ties.csv` with a misspelt feeder got 200, and then cost the area its summary and outputs.
- **Cause:** Only the registry checked the feeder.
- **Fix:** The judgement of an arriving file checks it against the tie's two areas. Until the area has first reached the registry, it still can't.
- **Cost:** None.
- **Test:** `a_feeder_that_is_neither_neighbour_is_refused_as_it_arrives` in `crates/area/tests/ties`, seen to fail without the fix.
