# city-mesh-error-too-large

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A city of 522 buses and 459 loops has an error of 6.3% at the median, where 5% is required. It keeps 0.99 of its region.
- **Cause:** `outer` is loose, by about a tenth of its area. Why was not traced.
- **Fix:** None was tried.
- **Test:** `tests/bugs/sets/city-mesh-error-too-large.py`, an expected failure.
