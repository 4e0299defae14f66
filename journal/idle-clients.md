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

## What is left

It is still three times the roof, with a flat profile. A standby that waits makes a linearizable call each second, out of step, and that is unmeasured.
