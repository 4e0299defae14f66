# restart-loses-tie-move-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With the registry down, a tie went over, and back during a gateway's restart. The first switch stood for good: 147%.
- **Cause:** Only the gateway's memory told a move from a first sighting.
- **Fix:** The area tells a move from the state in its journal, and reports no opening. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/restart-loses-tie-move-back.py`, which the tester saw fail on `7cef2689`. Also
  `only_a_closing_reports_a_feeder_and_a_contradiction_leaves_no_day` in `crates/area/src/runner/tests/point_overlay.rs`, which uses the new
  messages and so was not run on the old code.
