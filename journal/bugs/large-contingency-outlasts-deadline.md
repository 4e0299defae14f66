# large-contingency-outlasts-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With 378 branches under one name, the cycle was skipped.
- **Cause:** Fitting its guards inverts a large dense matrix 25 times a period, with no look at the time.
- **Fix:** From 3/8 of the deadline, the day is also solved without its contingencies. That schedule is published at 9/10 if there is no
  other, and calls each contingency unchecked. A period's steps and the fitting of guards now end when the solve is cancelled. See
  [stopgap](../stopgap.md).
- **Cost:** A solve that lasts past 3/8 of its deadline shares its cores and memory with a second.
- **Test:** Its script.
