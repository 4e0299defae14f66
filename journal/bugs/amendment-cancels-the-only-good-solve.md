# amendment-cancels-the-only-good-solve

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fix of [trickle-of-inputs-skips-cycle](trickle-of-inputs-skips-cycle.md).
- **How it showed:** One withdrawal and one new file came during a long solve, and the cycle was skipped.
- **Cause:** The second solve was stopped so as to amend the first, which was then refused for its old inputs.
- **Fix:** The solve goes on meanwhile, and is used as soon as it ends.
- **Cost:** It shares the cores with the amendment.
- **Test:** `tests/bugs/soak/amendment-cancels-the-only-good-solve.py`. It sets the deadline by a measured solve, and has no verdict if the load shifts, so CI leaves it out. On that first fix the tester saw it fail in 2 of 5 runs, with no verdict in the rest.
