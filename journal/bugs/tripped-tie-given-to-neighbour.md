# tripped-tie-given-to-neighbour

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A tie's breaker tripped. The registry made the neighbour the feeder, whose valid outputs loaded its line to 147%.
- **Cause:** An opening was reported as the neighbour's closing, and a point was never compared with the registry again.
- **Fix:** Only a closing is reported. An area whose point contradicts the registry's feeder, whoever set that, has no summary and no
  outputs. See [gateway-points](../gateway-points.md).
- **Cost:** A transfer to a neighbour that has no point needs a `ties.csv`. An area holds while a section that it should feed is dead.
- **Test:** `tests/bugs/gateway/tripped-tie-given-to-neighbour.py`, which the tester saw fail on `7cef2689`. Also
  `only_a_closing_reports_a_feeder_and_a_contradiction_leaves_no_day` in `crates/area/src/runner/tests/point_overlay.rs`, which uses the new
  messages and so was not run on the old code.
