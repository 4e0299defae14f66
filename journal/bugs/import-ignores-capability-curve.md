# import-ignores-capability-curve

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `import --flexible` offered 0.65 Mvar of a plant whose curve allows 0.2.
- **Cause:** The reader's checks ran only on marked elements.
- **Fix:** One classifier checks every flexible element, marked or offered.
- **Cost:** Such a plant is refused by name under `--flexible`.
- **Test:** `an_offered_plant_with_a_capability_curve_is_refused` in `crates/grid/tests/inputs/import.rs`. Seen to fail without the fix.
