# appeal-outruns-budget

State: fixed. Rank 2.

- **Found by:** a model tester, by fuzzing small feeders with curves. No release had it.
- **How it showed:** One period of an area of 12 buses was refused after 32 CPU s. Its budget stood for about 2.4, and without [appeals](../appeals.md) it had taken 0.01.
- **Cause:** Each try paid only an estimate, of eight sweeps for each term. A try can need 30 tubes, with up to 100 sweeps for each term in each. Responses also make a sweep dearer.
- **Fix:** Sweeps are counted as they are made, and a bus at or above a response counts twice. A try pays for those beyond its estimate, and stops at its next tube if that empties the budget. That area is refused after 2.8 CPU s.
- **Cost:** Of 167 fuzzed feeders with responses and a near limit, 61 had a set for one period, and 56 do now. The other five had taken 10 to 38 s. The slowest answer fell from 48 s to 6. Without responses, one of 172 sets is lost. All six were refused before appeals too.
- **Test:** `tries_that_need_many_sweeps_end_near_their_budget` counts sweeps apart from the budget. With no charge for them, it saw 584,320 visits for a budget of 200,000. `certify/appeal-outruns-budget` is the tester's area.
