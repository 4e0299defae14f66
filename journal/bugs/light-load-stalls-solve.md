# light-load-stalls-solve

State: open. Rank 2.

- **Found by:** a model tester, on `daff40f1`. 0.5.0 does the same.
- **How it showed:** PGLib's `case588_sdet` at 0.55 of its load, with 84 contingencies, 35 areas, eight periods, one thread and no `[clock]`, had no schedule after 150 s. At 0.7 of its load it takes about a second.
- **Cause:** Not traced. It took 90 s to give up one area's supply voltage, and then solved again.
- **Fix:** None yet. With a `[clock]`, the deadline's stopgap should bound it, but that was not tried.
- **Test:** None in the project.
