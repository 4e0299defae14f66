# strained-error-too-large

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A synthetic area with a band of 0.06 pu had an error of 17.5% of its diameter on 16 threads, where 10% is required. Other fixes brought that to 10.7%.
- **Cause:** The set was as large as its neighbours', but `outer` had a spike towards most Q drawn. The careful pass stopped early, or never priced that direction well.
- **Fix:** A wide band always gets two careful passes of at least five stages, and the second starts from each hint's other end. The error is then 7.2% on 1 to 12 threads, and 8.7% on 16.
  More stages alone, or a second pass from the same end, left 10.7% on 16.
- **Cost:** None that a busy machine showed.
- **Test:** `tests/bugs/certify/strained-error-too-large.py`.
