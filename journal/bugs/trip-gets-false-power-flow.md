# trip-gets-false-power-flow

State: fixed. Rank 2.

- **Found by:** a model developer, from a model tester's lead on PGLib's `case179_goc`.
- **How it showed:** Trips of branches 141, 142 and 196 were said to leave no power flow. Lowering each one's admittance gradually, in a second program, finds one, with 150% to 203% on a branch and no voltage under 0.87 pu. On three buses, a line that was open at one end was also said to carry 250 MVA.
- **Cause:** Newton's method leapt from the intact grid to the tripped one. Across a wide angle it gave up, or found that a bus with no load also balances at 0 pu. That is a short circuit, and was published as a power flow. For branch 196 the second program's such answer has no overload, where the true one has 156%.
- **Fix:** `newton::solve_by_currents` balances currents, which have no such root. It replaces any answer with a voltage under 0.3 of what it was. The report and the reactive study also try it before they say that there is no power flow. Damping the steps, tried in the second program, still ended at 0 pu for branch 196. Taking the tripped power away in six stages was built, and failed the script: that path itself can lead to 0 pu.
- **Cost:** One more power flow for each trip and period that has none. The solve itself doesn't try it, and may guard such a trip against collapse and not against its overload. Nor does the report once half the time to the deadline has gone: the trip is then called unsecured, but maybe for the wrong reason.
- **Second fix:** Balancing currents still failed where a trip swings the angles by about 150°. `newton::solve_gradually` then lowers the tripped branches' admittance in stages. On `case179_goc` at four loads, 0.5.0 said that 6 of the 12 trips leave no power flow. Now 3 do, and a second program that trips them gradually agrees on all 12, to 1% of a rating.
- **Third fix:** From 500 buses the stages weren't tried, since each trip that truly collapses takes a dozen more power flows in every period. Now each period tries them on 16 trips at 500 buses, on 2 at 3,000, and on one beyond 4,000. Its cost on a real large grid wasn't measured. Every verdict now says "leaves no power flow that could be found". A verdict of its own for the untried would have changed a stored format, and the stages prove nothing either.
- **Fourth fix:** That budget went to the same few trips in every period, and a late solve tried none. Now each trip is followed in one period after another until that fails, and its verdict names that period. One that there is no time for is unchecked. That is one try for each trip that truly collapses, in place of two for each period on 2,869 buses. `no_trip_is_said_to_leave_no_power_flow_for_lack_of_time` has four grids of which a late solve said so before.
- **Left:** On a large grid, a trip's periods after its first true collapse are tried only by currents. No small grid was found that needs the stages: on about 300 seeded rings they changed no verdict.
- **Test:** Its script, also with `--shorter`. Both failed before the first fix. For the second, `a_gradual_trip_follows_a_wide_swing_and_stops_at_a_collapse`, which for the third also runs on 500 buses, until the budget ends.
