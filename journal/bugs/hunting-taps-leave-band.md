# hunting-taps-leave-band

State: fixed. Rank 2.

- **Found by:** a model tester, who saw pandapower's controller hunt.
- **How it showed:** A substation's controller with a dead band of 0.002 pu and steps of 1.5% was accepted with a band of 0.02 pu. Its taps may give any voltage within 0.028.
- **Cause:** The band had only to hold the dead band, and to be one step wide.
- **Fix:** It must hold all from the dead band's top less a step to its bottom plus a step, as [an inner regulator's](../../docs/internals/regulators.md#steps) does. `import` makes it so.
- **Cost:** An area with such a controller must widen its band, or the controller's.
- **Test:** `the_band_takes_in_a_controller_that_hunts` in `crates/grid/tests/inputs/taps.rs`.
