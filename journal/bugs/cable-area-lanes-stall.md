# cable-area-lanes-stall

State: fixed. Rank 3.

- **Found by:** a model tester, with a generator that it wrote from the manual alone.
- **How it showed:** Three areas with long cables kept under half of their range in some periods, and less than 0.3.0 did. One left out its own feasible plan for most of the day.
- **Cause:** Not the bounds on forecast error, which we first blamed: in the two periods that we opened, the proof pulls no witness by over 2%. The witnesses themselves stop short.
  - In one area, the lanes that face the guard of the taps' range end at the plan once the loads have an error. 0.3.0 does the same if it is given today's default supply, 0.95 to 1.05 pu.
  - In the other two, the cables' charging moves Q by about 0.1 Mvar across the band. In the one that we opened, the rim's lanes reach a sixth as far as an inner ring's. Both releases lose evening periods there, with or without errors, and which ones is chance.
- **Fix:** The tracer sees the guard at the scale of its flows, and tethers move with the region: [cliffs](../cliffs.md). The first area's sets grew by 158%, and the second has its evening period back. The third gained only 2%: its evening sets are still thin, and we don't know how much of that is real.
- **Cost:** None.
- **Test:** `taps_that_run_out_before_their_transformer_is_full_stall_no_lane`.
- **Reopened:** The fix left the case that this account admits. We never found the third area's files, and twelve islands of `bench/other_grids.py` didn't repeat it.
  So we made 200 small areas to its description, whose cables move Q by 0.06 to 0.14 Mvar. Five kept only 0.26 to 0.65 of the area of `outer` in some dark periods, and which ones was chance.
- **Second cause:** Their lanes didn't stall. The inner rings had one dispatch for the whole band, and so lost all of that swing. Their facets then asked for more standing `energy_use` than a period may have, and the whole sketch was shrunk until they didn't.
- **Second fix:** Where the no-load current's swing is over 2% of the region's diameter, every ring has a dispatch for each end of the band. The worst of the 19,200 periods now keeps 0.75. We can't tell whether the tester's area had this cause.
- **Its cost:** Such areas trace their inner rings twice. These took 0.1 CPU s a day, before and after.
- **Its test:** `tests/bugs/certify/cable-area-lanes-stall.py`, which failed without it.
