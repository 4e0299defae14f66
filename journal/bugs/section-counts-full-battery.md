# section-counts-full-battery

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [tie-there-and-back-shifts-plan](tie-there-and-back-shifts-plan.md).
- **How it showed:** A section had a plant of 1 MW, and a battery whose plan was to charge at 0.5 MW. It had been read as full, so the summary had it idle. The tie was switched after the gate, both plans moved by 0.5 MW in place of 1, and an idle area was paid 8.23. The meter reading was newer than every other input.
- **Promise:** docs/statements.md: after a switch, "only what the devices add is paid".
- **Cause:** `with_sections`, in `crates/area/src/runner/meter.rs`, uses `Conditions::new(start, 1)`, with no charges. So a store counts by the `soc` of `devices.csv`, and not as in the summary's plan.
- **Elsewhere, by reading:** An empty battery, one with no reading, one with held energy, and a charger. The fallback after a switch uses the same figure.
- **Fix:** That of [stale-section-is-paid](stale-section-is-paid.md). The sections get the summary's charges, held energy and periods, and a battery of unknown charge rests.
- **Test:** `tests/bugs/payments/section-counts-full-battery.py`, and `crates/area/src/runner/tests/sections.rs`.
