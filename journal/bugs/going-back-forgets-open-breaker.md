# going-back-forgets-open-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A breaker opened after the upgrade, and its point turned invalid. After going back to 0.4.0 by the changelog, valid outputs loaded a line to 125%.
- **Cause:** Points have left the input files for `state`, which going back replaces. The steps still counted on the files.
- **Fix:** The steps write the status's `points` into the lists. The program that misses them is 0.4.0, so only the steps can change.
- **Cost:** One more step.
- **Test:** `tests/bugs/gateway/going-back.py`, which fails with `--without-step`.
- **Since 0.6.0:** Going back to 0.4.0 or earlier is not offered, so those steps and that test are gone.
