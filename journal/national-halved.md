# Is the national cycle halved?

## The question for many machines

[The last national day](national-day.md) took twice as long as a tester's on 0.6.0, but on other machines and with another fleet. Since then, each phase has been given less to do, and each change was measured on a few cores.
Only the full size has the tail of 24 machines, a pool of 1,266 areas, and a solve on 3,800 sets whose rehearsal races a storm.

- On the same machines and a new fleet, how long do a storm and a calm cycle take on 0.6.0, and on the new code?
- How long is it from a gate by the clock to the last result, with no fault, and when the leader, the active scheduler, a site or a pool's machine is lost?
- Is the quality the same, and does the new code's record keep the promises?
- What did the bug fixes cost, apart from what the levers gained?
- Where does the time go now?

The cluster has the tester's shape, for which the targets are stated.
