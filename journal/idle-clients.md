# What idle clients cost

## The problem

3,800 idle areas took two cores of the replicas. Each second, an area of 0.3.0 sent a ping for its poll and 1.3 HTTP/2 pings on its other connections. Every 25 s it made five
TLS handshakes to ask for revocations, so slow answers piled connections up. Heartbeats and a linearizable read every 10 s have since been added.

The roof is one heartbeat every 2 s, at about 40 µs with warm caches: 50 ms a second for 2,400 areas. Five replicas take another 100 with almost no clients.

## What was tried

`fan_in --areas 2400 --kilobytes 100 cycles --storm-s 8 --idle-s 25`, on 32 quiet cores, in turn with 0.3.0, three runs each. The limit on open files allowed no more areas.
The clients of 0.3.0 were given the same pings for the time. All the clients are in one process, on loopback.

| change | idle, ms a second | a cycle, CPU s |
| --- | --- | --- |
| 0.3.0, six runs | 1,244 to 1,348 | 29 to 37 |
| Heartbeats spare the poll's pings, and aim at the replica's ticks. Enquiries use open connections. Idle ones send no HTTP/2 pings. One task looks for revoked callers | 883 to 1,056 | 27 to 31 |
| Routine reads go with a heartbeat | 418 to 449 | 21 to 24 |

The first five were built together, and not timed apart.

**Wrong guess:** that the count of calls was the cost. It fell by two thirds, and the CPU by a third. A lone read makes the leader send a round of heartbeats, which wakes all five replicas,
and a wake-up costs about 250 µs whatever its work. Reads that come together share one round.

**The price.** An idle area leaves a silent replica within 2.4 s, where it took 1.2 s. A replica that dies closes its connections, so that is still seen at once.

| not built | why |
| --- | --- |
| A long poll at a second replica, which says when the first falls silent | It would undo that price, for another call and its failure cases |
| Polling two replicas at once | It doubles the answers in a cycle |
| One heartbeat for all of an operator's areas | Each area's key would have to vouch for another process |

## A second try

The same command with `--count 2`, but four builds at a time on eight cores each, so compare only within a column. Each figure is one run: idle ms a second, and CPU s a cycle.
A fourth round timed out for all its builds, while the host was busy.

| build | round A | round B | round C |
| --- | --- | --- | --- |
| 0.3.0 | 1,460, 44.1 | | |
| As above | 601, 28.6 | 531, 32.0 | 570, 25.5 |
| No timer outlives a trunk's last call, and void ballots aren't polled for | 604, 28.3 | | |
| And the supervisor runs on the workers | 538, 30.3 | | |
| **And a heartbeat's answer is short, with cheaper look-ups** | | 470, 30.9 | 510, 24.9 |
| That with two threads, not four | | 437, 29.1 | 472, 23.7 |
| That with one | | 366, 25.7 | 351, 21.2 |

So idle fell by a tenth, nearly all from the supervisor, and a cycle by no more than the noise. **Wrong guesses:** the timers and the answer's size.

One thread saved a burst of 380 summaries of 400 kB as soon (418 ms against 450), but a small write beside it took 51 ms against 31, and fetching them 411 against 298.
It was not taken, since compressing old history or decoding a large summary would then hold up the leader's heartbeats. Two threads cost the burst nothing, but a long catch-up was not timed with them.

## What is left

Idle is a third of 0.3.0's and a cycle two thirds, where a tenth and a third are required. The profile is flat, and a fifth is the kernel waking threads.
The roof above, 150 ms a second, is itself just over a tenth. So that goal needs fewer heartbeats, from areas and from the leader, and so slower failover.

## A direct comparison

The ratios above were chained from single runs. Three runs in turn with 0.3.0, on 32 quiet cores, gave [0.45 idle and 0.92 for a cycle](earlier-figures.md#the-replicas-cpu).
The method differed in two ways: only the first cycle was timed, and 0.3.0's clients were given no pings for the time. Which of those explains the gap was not found. 0.4.0's own figures are as before.
