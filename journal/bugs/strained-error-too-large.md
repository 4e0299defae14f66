# strained-error-too-large

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A synthetic area with a band of 0.06 pu had an error of 17.5% of its diameter on 16 threads, where 10% is required.
- **Cause:** Not traced.
- **Fix:** None was tried. After this round's other changes it measured 10.5% on one thread and 10.7% on 16, and 3.9% at the median.
- **Test:** `tests/bugs/sets/strained-error-too-large.py`, an expected failure that may hold by chance.
