# taps-run-out

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** At a certified 32 Mvar the last tap left a village at 0.893 pu.
- **Cause:** The tap range only served to recognise a tap changer.
- **Fix:** A guard keeps the currents at which some position holds the band, at both ends of the supply's range. Demanding the band's top
  from the lowest supply was simpler, but would leave a wide band no reactive power, so a sole busbar need only reach the middle. A guard of
  1e-7 pu moved a 280 MVA plan by 0.76 kVA, so it has 1e-8.
- **Cost:** Of seven SimBench grids, none lost 1% of a sampled period's area at its `vm_pu`. With a supply of 0.97 to 1.06 pu, `1-HV-urban`
  and `1-MV-semiurb` lost up to 7%, and the rest up to 1.5%.
- **Test:** `the_busbar_stays_in_the_band_where_the_taps_end` and `taps_on_the_low_side_regulate_too` in `crates/grid/tests/inputs/taps.rs`.
  Seen to fail without the fix.
