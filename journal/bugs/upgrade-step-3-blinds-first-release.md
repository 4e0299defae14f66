# upgrade-step-3-blinds-first-release

State: fixed in the upgrade's steps. Rank 2.

- **Found by:** a model tester, on `11e6b3f`, who followed the changelog on a live exchange of 0.1.0.
- **How it showed:** From step 3 to step 6 a control system found no outputs, so its battery idled. The result was `passed`, and a line was at 120%.
- **Cause:** Users of 0.1.0 were sent to the steps from 0.2.0. Their step 3 has control systems read `now.csv`, which 0.1.0 doesn't write.
- **Fix:** From 0.1.0, a control system is changed over while its area is stopped, in step 6.
- **Cost:** None.
- **Test:** None in CI, which has no program of 0.1.0.
