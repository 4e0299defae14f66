# slow-does-nothing-under-nice

State: fixed. Rank 3.

- **Found by:** model developers, when `a_slowed_area_saves_nothing_in_time_but_still_reports` failed.
- **How it showed:** An area that a drill had slowed 1,000 times saved its summary in time. Under `nice`, it did so in both of two drills, within 1.2 s. Without, it did in none of six.
- **Cause:** The drill told an area's solver threads from the rest by their lower priority. Areas run 10 steps below the drill, solvers 5 below that, and niceness ends at 19. So under a drill at niceness 9 or more, all threads were alike and the area was never stopped.
- **Fix:** Solver threads have a name, which the threads that they start inherit, and the drill looks for that. The first guesses were a change in the summariser, and that busy threads put off the stops. The second can happen, by design, but was not seen to fail the test.
- **Cost:** None.
- **Test:** `a_solver_is_found_though_its_priority_is_that_of_the_rest` in `crates/drill/src/os.rs`, which was not run without the fix. The drill's test is unchanged, and passed twice each at niceness 0, 10 and 19, side by side. Six more runs, on six cores with twelve busy loops that outranked the areas, were cut off after 58 s with no verdict.
