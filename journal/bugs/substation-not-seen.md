# substation-not-seen

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Behind a rated breaker, or with three windings, a tap changer was held fixed in silence, and a bus reached 1.063 pu.
- **Cause:** Only two-winding transformers with high-side taps, directly on the interface, were recognised.
- **Fix:** Rated switches lend their limits to the transformers behind them. One rated coupler,
  low-side taps, and three windings with one idle, are modelled.
  A tap changer that feeds the area and still is not regulating is refused by name, until `regulated_substation = false` says so.
- **Cost:** Three windings that are all in use, a line in front of the only substation, and several rated couplers between transformers'
  busbars are refused. Tap changers further into the network stay fixed, and are named in a warning.
- **Test:** `rated_breakers_hide_no_tap_changer_and_keep_their_ratings` and `three_windings_regulate_if_one_is_idle_and_are_refused_if_not`
  and `a_tap_changer_that_feeds_the_area_is_never_held_fixed_unasked` in `crates/grid/tests/inputs/taps.rs`. Seen to fail without the fix.
