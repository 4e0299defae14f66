# The first period owes nothing to another solve

**The problem.** A rehearsal hands on which contingencies and which room it gave up, and so does the last cycle from 500 buses. Four scripts showed a first period at 109 to 118%, called `optimal`, where the same inputs allow none.

| option | why not, or why |
| --- | --- |
| Inherit nothing for the first period | Not built. Where the conflict is real, the first solve then sacrifices a securable contingency, and a solve in haste would publish that. It can be worse than inheriting |
| Solve the first period alone, to see whether it could do better | Not built. The periods are what runs in parallel, so on many cores one period takes about as long as the day |
| Inherit, and solve again from nothing if the first period is the worse for it | Chosen. It is never worse than before, and costs nothing on a day with no such choice |

The first period is "the worse for it" if it leaves unsecured a contingency with a conceded guard, lacks room that a rehearsal gave up, or leaves anything unsecured while it keeps room at more than any generator's price. The further solve must end before the scheduler hurries. If it doesn't, the first schedule stands, and is marked `stopped`.

**The cost.** Where such a conflict lasts, every cycle has one more solve from nothing after the gate, up to a quarter of the time to the deadline. That wasn't measured on a congested national day. Going on from the rehearsal's waypoint with the choice open would be quicker, and is untried.

The code is `crates/optimiser/src/inherited.rs`.
