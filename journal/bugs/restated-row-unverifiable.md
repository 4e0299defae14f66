# restated-row-unverifiable

State: open. Rank 3.

- **Found by:** a model developer, as what [the station's design](../station.md) left.
- **How it showed:** A schedule is `unverifiable` if its first row is dropped, and a device's figures change, before it is verified.
- **Cause:** Nothing said whether the change was real or only one of units.
- **Fix:** The next forecast says so. A [real change](roll-undoes-device-change.md) applies to the dropped row. If all loads of a column changed by one factor,
  and the column makes up for that to within 5% on a logarithmic scale, the dropped row is converted too. Either way the schedule is verified.
- **Left:** A change with no forecast since, which can't be known. And a change of units for a plant or a charger, whose rating bounds it too.
- **Test:** `a_schedule_is_verified_though_its_row_was_dropped_and_a_load_restated` in `crates/area/src/station/tests/judged.rs`, seen to fail without the fix.
  `a_schedule_is_verified_though_a_load_changes_after_its_row_was_dropped` is an expected failure.
