# cable-area-lanes-stall

State: open. Rank 3.

- **Found by:** a model tester, with a generator that it wrote from the manual alone.
- **How it showed:** Three areas with long cables kept under half of their range in some periods, and less than 0.3.0 did. One left out its own feasible plan for most of the day.
- **Cause:** Not the bounds on forecast error, which we first blamed: in the two periods that we opened, the proof pulls no witness by over 2%. The witnesses themselves stop short.
  - In one area, the lanes that face the guard of the taps' range end at the plan once the loads have an error. 0.3.0 does the same if it is given today's default supply, 0.95 to 1.05 pu.
  - In the other two, the cables' charging moves Q by about 0.1 Mvar across the band. In the one that we opened, the rim's lanes reach a sixth as far as an inner ring's. Both releases lose evening periods there, with or without errors, and which ones is chance.
- **Fix:** The tracer sees the guard at the scale of its flows, and tethers move with the region: [cliffs](../cliffs.md). The first area's sets grew by 158%, and the second has its evening period back. The third gained only 2%: its evening sets are still thin, and we don't know how much of that is real.
- **Cost:** None.
- **Test:** `taps_that_run_out_before_their_transformer_is_full_stall_no_lane`.
- **Reopened:** The fix left the case that this account admits. No test shows it. We did not find the third area's files. Twelve areas of `bench/other_grids.py OUT --kinds island --areas 12 --least 100 --most 600` didn't repeat it: every evening set that we sampled had at least 72% of the area of its `outer`.
