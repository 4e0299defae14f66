# A national exchange

## The question for many machines

One machine can't hold 3,800 area processes of the real sizes: their peaks add up to about 300 GB, and one storm is about 5,000 CPU-s.
Replayed summaries show that the registry and a scheduler take such a fleet, but not how long a cycle lasts when each has cores of its own and they are a distance apart.

- How long is it from a weather update in 3,000 areas to the last saved result, and where does the time go?
- Is any area on fallback, or coarse, at a gate 30 s after the update?
- What does it cost to lose a site, an operator's machine that has a standby, or the replicas' power?

The smallest cluster that answers these has one core for each 20 areas, and one more machine for the standby.
The brief's own shape, 380 areas on 40 two-core machines, needs its own cluster: one machine's cores are shared by all areas, which hides the slowest operator.

## What we expected, and found

[The figures](#the-figures) are of these runs. The first was `599ed1f` with only `spread` and the scheduler's fetching changed, and took 46 to 56 s.

- **We expected the scheduler's intake to limit a storm.** It doesn't: every summary was prepared within about 0.1 s of the last one's arrival. In a calm cycle, where all come within 8 s, it lagged by 0.7 to 4.5 s.
  That is with fetching and preparing overlapped, which was not timed alone. So the 8 to 14 s of 1,520 areas were not reproduced, and their cause stays unconfirmed.
- **We expected the registry to queue in a storm.** A submit took 0.15 s at the median. The slowest machine of areas sets the time, at 1.3 to 2.3 times the median machine's.
- **We suspected a storm of retries.** It was [real, and worse](bugs/retries-prolong-outage.md) than on one machine.
- **We didn't expect publishing to take 4 s,** nor a fixed gate to double the time to a full summary.
- Some schedules had a lower bound that equalled their cost to the last digit. That led to a fault in the bound, so no share of the savings is quoted from these runs.
- Generated areas of the real sizes draw 47 GW at dusk and export as much at noon, on a case of 132 GW. With the case as it is, a hurried solve passed a ramp by 530 MW. So its powers are multiplied by four.

## What was kept

| change | its own gain |
| --- | --- |
| A replica that isn't serving holds areas' calls | With the old areas still running, a leader was elected 5.5 s after the replicas started, where it took about a minute |
| Clients pause longer as an outage lasts, and while pings are slow | With the above, on other machines, 3.7 s. In tests, a fifth of the calls in a long outage, and 222 pings and 101 attempts for 100 calls to an overloaded cluster, against 2,549 and 250 |
| An area's unhurried search of later periods queues among full summaries, not before them | With fixed gates, the median full summary came after 14 to 15 s, against 22 to 24. At most 124 areas were coarse, against 626 to 965 |
| Setpoints are checked against packed summaries, by the receiving replica alone, while the others decode the schedule | **Nothing by itself.** Publishing took 1.8 to 6 s, against 2.3 to 4.6, and 12 s with a site lost |
| A schedule's sender waits 50 ms a MB longer for a ping, and the check leaves one thread free | 2.1 to 3.7 s, and 2.7 s with a site lost. So both changes together gain under a second. **It costs** about 1.2 s more if the replica dies while a national schedule is on its way |
| The read-back uses every replica, and fetches each summary once | About 45 s for four cycles, against 205 s |

The replicas used to share the check. Its shares were copied and sent beside four copies of a 24 MB schedule, and the first replica then repeated any share that was 50 ms late.
We guessed that the packed check would take 0.4 s on one replica. It takes about 1.5 s. Meanwhile that replica answered pings slowly, so the schedulers sent their schedules on to the others, and four replicas did the work.
**Sharing the packed check was not tried,** and may be faster. `599ed1f` has that code.

## Roofline

A storm's work would take the median machine 14 to 17 s, and the solve takes 9 to 16 s on eight cores. So 20 s needs both to be halved, and nothing in between can give it.
Publishing moves 24 MB twice in a row, at the 100 MB/s that we measured between two machines, so its floor is about 0.5 s.

## Left

- Both schedulers usually publish, since the standby holds back only 0.1 s. The active one's heartbeats can lapse meanwhile, and the roles then swap.
- An area may raise its standby's alarm for a moment, naming a proof that it has just removed. It was seen twice, soon after a start.
- A list of one area's versions searches the whole fleet's records: 50 ms of CPU after four cycles.
- A calm cycle's summaries queue at the registry for up to 4 s, and its first ones delay the last cycle's last results.
- On one overloaded machine, a replay of 3,800 clients had not finished a calm cycle after two minutes. That was before these changes, and was not repeated.

## The figures

Each storm updates 3,000 areas and the schedulers' forecast. These gates wait for every full summary.

| | required; goal | `143deba`, two storms | shortly before it, three | `599ed1f` on other machines, three |
| --- | --- | --- | --- | --- |
| update to the last saved result | 60; 20 | 43.4, 49.6 | 40.2 to 46.0 | 46.4 to 55.9 |
| update to saved: p50 | | 10.2, 11.3 | 10.5 to 11.9 | 11.2 to 12.7 |
| the same: max | | 23.6, 32.4 | 19.3 to 28.8 | 26.0 to 37.0 |
| gate to published | | 17.4, 14.2 | 11.4 to 17.0 | 14.7 to 19.2 |
| gate to the last result | | 19.8, 17.2 | 15.6 to 20.8 | 18.8 to 22.4 |
| the next cycle, with no update | | 28.0 | 32.3 | 31.2 |

**The goal is missed by over a factor of two.** The median machine has saved everything after 14 to 17 s, and the slowest sets the time. Publishing is 2 to 4 s of the time after the gate, and most of the rest is the solve.
Areas that can't count on the gate to wait make coarse summaries first. One storm of those took 48.6 s.

A replica peaked at 1.4 GB, a scheduler at 9.9 GB and an area at 0.5 GB. The areas' peaks add up to 290 GB.
Checking and enrolling the fleet takes 20 to 30 s, and `recheck` 2 to 4 s a cycle. On `599ed1f`, `status` took 0.3 s, and the console's overview, an area and a schedule each took under 1 s to serve.
