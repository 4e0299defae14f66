# band-ends-pass-exchange-limit

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** Outputs that had passed took the exchange 169 kvar past `exchange_mvar` at the top of the band.
- **Cause:** The judge of a first period held the exchange to its limits only at the middle of the band.
- **Fix:** It does so at both ends too, with each split busbar at its worst, and at each eighth of a line between ends. That alone failed every schedule at such a limit, so two things followed. Where a blend's own ends pass a limit, each
  end is aimed at the setpoint. And a set leaves room for the curve that a straight line of outputs can't follow, which was 1.6 kvar for a capacitor of 4 Mvar.
- **Cost:** A set stops short of a limit by twice that curve, less 0.5 kVA, and behind split busbars by their swings. The room is an estimate, so a schedule at a limit may still fail its verification.
- **Test:** `the_first_periods_outputs_keep_the_limits_across_the_band` in `crates/summariser/tests/summaries/interface.rs`, and `tests/bugs/certify/band-ends-pass-exchange-limit.py`, which now also requires that both schedules pass. The Rust test failed with each of the judge's check, the ends' aim and the set's room taken out.
