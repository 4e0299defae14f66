# responses-overstate-error

State: open. Rank 3.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** With Q(U) or loads that follow the voltage, the median `error_mva` of three areas was 20 to 70% of their planned peak. Their ranges of P were as wide as the tester's own dispatches.
- **Cause:** For `outer`, [each response is free](../../docs/internals/responses.md#the-search-and-the-outer-bound) to give whatever it would at any lawful voltage.
- **Fix:** None. The bound could price a response together with its bus's squared voltage, but its search would need each slope too.
- **Cost:** None. `error_mva` is true as a bound.
- **Test:** `tests/bugs/certify/responses-overstate-error.py`, an expected failure. A set that spans 0.81 of its battery's 0.85 MVA states an error of 0.29.
