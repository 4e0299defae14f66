# odd-rows-overload-others

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** One lawful summary, with coefficients from 3e-11 to 7e3, left an overload of 5 MVA that eight other areas could relieve.
- **Cause:** The steps converged, but rounding had taken that area's point out of its set. It was then silently put back on its plan, which the others' setpoints didn't allow for. It wasn't among the doubtful areas, and those were dropped only if the solve failed.
- **Fix:** Such an area is doubtful. If a solve with doubtful areas is unproven, or proves under half of the savings, the day is solved without them. That schedule stands only if it is clearly better.
- **Cost:** One more solve on such a day, if there is time.
- **Left:** Of 1,500 random odd sets, six left a lawful schedule 9 to 30% dearer than the best with no area doubtful. It is marked `stopped`, and its bound shows the gap.
- **Test:** `tests/bugs/schedules/odd-rows-overload-others.py`. `an_odd_set_leaves_the_others_lawful_or_is_named` in `crates/optimiser/tests/day/spoilers.rs`.
