# cost-hides-a-penalty

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A secure schedule whose outputs cost 823,967 stated a `cost` of 1,099,160, with a `penalty` of 0.
- **Cause:** A guard that is tighter than the true limit was broken. Its penalty was taken out of `penalty`, but left in the costs and the
  bound.
- **Fix:** It is taken out of all four.
- **Cost:** None.
- **Test:** Its script.
