# absurd-meter-believed

State: fixed. Rank 3.

- **Found by:** a tester (a model), with `flexgate study`.
- **How it showed:** A reading of 10⁹ MW made the day cost six times as much, with a ramp excess of that size. A scheduler would have taken it too.
- **Cause:** Readings were not compared with the case.
- **Fix:** One that is past its generator's limits by more than their size and 50 MW is refused by row.
- **Test:** Two rows of the refusals in `crates/scheduler/src/inputs/tests/lists.rs`.
