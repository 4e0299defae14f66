# steep-curves-stall-search

State: fixed. Rank 3.

- **Found by:** a model developer, in a profile of SimBench's rural grid with Q(U).
- **How it showed:** The tracer took 81,341 steps for a day that takes 1,312 without curves, and many lanes ended unsettled. That was 80% of the time, even with a prover that had no gaps.
- **Cause:** A curve adds its slope times the price of power to the price of voltage, and a sweep took the last price for that. The step made up for the stale voltage, but not for the stale price. So prices went round a plain fixed-point loop, which diverges once curves send back more than they get.
- **Fix:** The step makes up for both, and carries the price forward. Sections with a curve always take part in it. The first alone gave 1,430 steps, and both 1,286. On the semi-urban grid, 3,391 became 1,760 and then 939.
- **Tried:** Taking slopes over 0.004 pu either way, in place of 0.01, took 5 to 50% more steps.
- **Cost:** Nothing in an area without responses.
- **Test:** `steep_curves_take_about_as_many_steps_as_flat_ones` in the tracer's tests.
