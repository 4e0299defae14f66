# restated-row-unverifiable

State: fixed. Rank 3.

- **Found by:** a model developer, as what [the station's design](../station.md) left.
- **How it showed:** A schedule was `unverifiable` if its first row was dropped, and a device's figures changed, before it was verified.
- **Cause:** Nothing said whether the change was real or only one of units, and the area gave up even where that made no difference.
- **Fix:** The next forecast says so. A [real change](roll-undoes-device-change.md) applies to the dropped row. If all devices of a column changed by one factor,
  and the column makes up for that to within 5% on a logarithmic scale, the dropped row is converted too.
  Until then, the schedule is judged both ways. It passes if it can be carried either way, with outputs that are safe both ways, and fails if it fails both ways.
- **Cost:** Two verifications in that case. Where the two readings disagree, the same files stand for a plant that passes and one that doesn't, so `unverifiable` is the only true result.
- **Test:** The two `a_schedule_is_verified_though_` tests and `a_dropped_row_is_converted_with_its_plant` in `crates/area/src/runner/tests/judged.rs`. Each failed without its fix.
