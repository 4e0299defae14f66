# pp2-other-meaning

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Files of 2.13 with a star-point tap, or a ring of unlike shifts, were misread.
- **Cause:** Version 3's formula and defaults were applied.
- **Fix:** Star-point taps follow the source of 2.13 and 2.14. A loop whose shifts do not cancel is refused where the version would leave
  them out, since either the shifts or its power flow are wrong.
- **Cost:** Such a loop needs `calculate_voltage_angles` saved, or its shifts mended.
- **Test:** `version_2_has_its_own_star_point_taps_and_may_leave_shifts_out` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without
  the fix.
