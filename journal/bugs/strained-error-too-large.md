# strained-error-too-large

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A synthetic area with a band of 0.06 pu had an error of 17.5% of its diameter on 16 threads, where 10% is required. Other fixes brought that to 10.7%.
- **Cause:** The set is as large as its neighbours'. In a period with no hint that faces most Q drawn, `outer` has a spike there.
- **Fix:** In part. A wide band gets five stages of the careful pass, which leaves 7.2% on 1, 2, 4 and 8 threads. On 16, period 20 still has 10.7%, even after ten stages or a second pass.
- **Cost:** Up to a quarter more time with such a band.
- **Test:** `tests/bugs/sets/strained-error-too-large.py`, an expected failure that may hold by chance.
