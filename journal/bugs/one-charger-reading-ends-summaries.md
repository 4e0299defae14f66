# one-charger-reading-ends-summaries

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`. 0.6.0 has it too.
- **How it showed:** An area with no battery was sent one reading of a charger, and half an hour later lost its summary for good. So did one whose last battery was removed.
- **Cause:** The age of `charge.csv` counted whether or not anything needed that file.
- **Fix:** It stops only an area with a battery. A charger whose reading is old keeps to its plan.
- **Cost:** None.
- **Test:** `tests/bugs/inputs/one-charger-reading-ends-summaries.py`, also with `--scrapped`.
