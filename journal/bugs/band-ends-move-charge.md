# band-ends-move-charge

State: open. Rank 2.

- **Found by:** a model developer, reading the fix of `outputs-only-safe-mid-band`.
- **How it showed:** Where a store is told to give more at one end of the band than at the other, its charge is carried forward as if the voltage stayed in the middle. The error lasts until its next reading.
- **Cause:** The area is not told the interface's voltage.
- **Fix:** Partly. It first looks for outputs in which only plants and reactive power follow the voltage. On three strained sample areas, that left 9 of 54 random setpoints, most of them on the set's edge, with an error of 0.1 to 0.7% of a store's range at the band's end. Fallbacks there had none. What is left needs the voltage as an input, or a summary that is proved for a range of charges. Idling such a store would take away what keeps its bus within limits.
- **Cost:** Up to three more searches for a fallback whose outputs follow the voltage.
- **Test:** `stores_give_the_same_across_the_band_if_reactive_power_can_do_the_rest` in `crates/area/src/station/tests/margins.rs`, seen to fail with the fix taken out. `a_store_that_must_follow_the_voltage_is_booked_at_the_middle` shows what is left, and is expected to fail.
