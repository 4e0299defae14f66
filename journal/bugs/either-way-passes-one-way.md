# either-way-passes-one-way

State: fixed. Rank 1.

- **Found by:** a model tester, in the fix of [restated-row-unverifiable](restated-row-unverifiable.md). No release has it.
- **How it showed:** A forecast dropped the first period's row, and `devices.csv` then lowered a load. The schedule passed, though its first two periods took 0.684 MWh of a battery's 0.6.
- **Cause:** Only the new figures were verified for the whole day. The first period's outputs are for the old ones, and leave the stores elsewhere.
- **Fix:** The whole schedule must pass on the old figures and on the new. The later periods must also be carried on the new, from where those outputs leave the stores.
  The first two alone miss a case in which a load and a plant both shrink.
- **Cost:** Three more passes over the day, only while a change is ambiguous. If one fails, the result is `unverifiable`.
- **Test:** `tests/bugs/outputs/either-way-passes-one-way.py`, and the two `later_periods_` tests in `crates/area/src/runner/tests/judged.rs`. Each failed without the fix.
