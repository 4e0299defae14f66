# confirmed-leap-keeps-early-periods

State: open. Rank 3.

- **Found by:** a model tester, on `d048e761`. 0.6.0 voided no period at all.
- **How it showed:** The clocks were 20 minutes fast for four cycles, and were put right 8 minutes after the last entry. After `confirm-leap`, the running period was still paid by the leap's cycle. If the clocks leapt again for seconds before the confirmation, nothing of the first leap was voided.
- **Cause:** `Leap::find` takes the fall between two stamps for the leap's size, which is too small by the silence around the correction. An ordinary gap between gates then passes for the leap's beginning. And only the last peak counts.
- **Fix:** None was tried. A void can't be undone, so [the search errs to this side](../void-cycles.md#where-a-leap-began).
- **Test:** `tests/bugs/payments/confirmed-leap-keeps-early-periods.py`, also with `--twice`, an expected failure.
