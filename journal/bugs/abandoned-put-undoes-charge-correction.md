# abandoned-put-undoes-charge-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A `PUT` of `charge.csv` timed out at a paused area, and then overwrote its own correction. The schedule passed, and overdrew the battery by 0.15 MWh.
- **Cause:** As in [abandoned-put-undoes-meter-correction](abandoned-put-undoes-meter-correction.md).
- **Fix:** Such a file is not placed.
- **Cost:** 10 ms for each `PUT` of it. A sender must wait for its answer.
- **Test:** `tests/bugs/deliveries/abandoned-put-undoes-charge-correction.py`, which fails on `215113ca`.
