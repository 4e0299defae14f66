# tap-step-refuses-ordinary-day

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Two stock SimBench grids got no summary on a third of their days: "the central dispatch leaves no room at the current limit of the tap step". 0.3.0 certified them.
- **Cause:** The tracer solves one dispatch for the whole band at the band's bottom, where ordinary currents are largest. The discs of a substation's tap range and steps lie far off centre, and are tightest at its top. So a centre seemed to have ample room, and had none.
- **Fix:** The tracer judges such a disc at the top of the band. The guard stays. Measuring each centre afterwards, as was suggested, would have left every other witness misjudged. Of 40 days on each of SimBench's 12 switched MV grids, 28 were refused before, and none is now. On the ten grids that had no refusal, `error_mva` moved by under 0.1%.
- **Cost:** None seen.
- **Test:** Its script, which failed without the fix.
