# Elections, and a slow failover

## The problem

A leader killed at the gate once cost 7.5 s, while compilers shared the machine, and a double fault 7.1 s.
At most 3 s more than with no fault is allowed. Neither run's logs were kept, so what follows are causes
that produce such a delay, and not proof of what happened then.

## What didn't reproduce it

Load on the processors. With a load average of 25 to 120 on 32 cores, 40 leader kills with 24 areas took
1.1 to 1.7 s, and four with 380 areas 2.3 to 2.7 s. Another wrong guess was that a heartbeat answered
after its 70 ms counts as lost. openraft logs it so, and still uses the answer.

## Slow syncs

An election is two syncs in a row: the candidate's vote, and then the voters'. openraft's timer starts
another 0.35 to 0.7 s after the last, whatever became of it. So with syncs of a few tenths of a second,
as when linkers fill the disk's queue, each election is overtaken by the next. The simulation had only
ever slowed one disk at a time.

Simulated, with every sync taking a random time up to the figure, for 20 seeds each. The table gives the
median and the worst time from the kill to a new leader.

| slowest sync | openraft's timer | ours |
| --- | --- | --- |
| 0.2 s | 1.4 s, 1.7 s | 0.9 s, 1.2 s |
| 0.6 s | 2.2 s, 5.6 s | 1.5 s, 1.8 s |
| 1.5 s | 5.6 s, 32.5 s | 2.1 s, 3.7 s |

Real processes agree. A preloaded library delayed each sync of the log by up to 0.7 s, in drills of four
areas run side by side. Gate to published was 0.7 to 1.0 s with no fault. Eleven leader kills took 2.7 to
7.7 s before, with five over the limit, and 1.9 to 3.4 s after, with none over it.

| option | |
| --- | --- |
| A longer fixed timeout | Every failover pays, and some disk is always slower |
| Not syncing votes | Every start already counts as a loss of the vote, so it is nearly safe. But after a power cut a ballot could be used again, and an old backup could hold other entries under it. Not built |
| **Our own timer** | A replica that has just voted neither stands nor grants pre-votes for 0.3 s plus three of its own syncs. It also stands as soon as the lease is over, which saves 0.4 s |

openraft's timer was last used before the commit "Close the registry's gaps in recovery, revocation and elections".

## A winner deposed by a silent rival

A change that only shifted timing made seed 45 take 2.2 s, with syncs of up to 0.2 s. The trace showed why. Replica 3
won its pre-vote, and was then silent while it synced its own vote. Replica 2 stood meanwhile, with a lower
ballot, and won. Replica 3's requests came too late, and were refused under the new lease. But its higher ballot
deposed replica 2, so everyone sat out that lease and voted again. The test's 60 seeds had missed it.

| slowest sync | allowed | before: worst, and seeds over of 500 | after: worst of 2,000 |
| --- | --- | --- | --- |
| 0.2 s | 1.6 s | 2.2 s, 4 | 1.15 s |
| 0.6 s | 2.4 s | 2.2 s, 0 | 1.8 s |
| 1.5 s | 4.2 s | 10.3 s, 4 | 3.3 s |

| option | |
| --- | --- |
| A pre-vote as an exclusive promise | It would have to last as long as another machine's sync, which no voter knows. Not built |
| Ask at once, and wait for the own sync after winning | 50 of 1,000 seeds over, at 1.5 s. openraft starts replicating before it saves the win, which is also unsafe ground |
| **Ask at once, and hold back the answers until the own vote is synced** | Rivals now collide only within a round trip, and the higher simply wins. The two syncs overlap |

A vote's call also lasts 10 s in place of 2, which two slow syncs could pass.

## A slow disk on the leader

Commits never needed the leader's own disk, but clients at that replica read summaries from it. With up to 3 s
for each access, 36 of 500 gates were over 3 s, and the worst took 16 s. A read now asks the others after 0.1 s, and
the worst of 1,500 is 1.6 s. Repair and the daily pass don't, since their job is to learn what this disk has.

## Two solves at once

The logs of the 40 kills showed a second cause. The active scheduler was the one that the leader had known
longest, and a restarted replica hears the two in either order. So the role changed at about half of the
leader kills, sometimes after the first had begun to solve, and both then solved on the same cores.

Ordering by name would hand the role to a scheduler that has just started, with nothing fetched. The last
publisher is in the log, so every replica agrees on it. It is now the active one. At first it also took the
role back when it returned from a crash, in the middle of the standby's solve, so a death now forfeits it.

## What is left

Double faults with 380 areas still gave one 7.5 s and one 10.4 s, at load averages over 120. In the first,
the new leader served after 0.7 s and the standby was active after 1.3 s, and the rest went in making the
schedule. The second left no logs. In six more the standby's processor time was sampled. It was busy from
the moment that it took over, on the 3 to 13 cores that it could get, so no wait was found there.

With 48 areas on four cores beside twelve spinning threads, the logs give a new leader in about 0.7 s and the standby's
takeover in about 1.5 s, as on an idle machine. The solve varied from 0.4 to 1.7 s. With 380 areas at a load
of 40 to 75, no fault took 0.5 to 1.2 s, and both killed 2.2 to 2.7 s. At a load of 118, two gates with no
fault at all took 5.2 and 6.1 s. So the 10 s was most likely a starved solve, and not a slow failover. It did not recur.

## Failing over in a third of a second

A lost leader cost 0.7 s of lease, up to 0.4 s until a follower looked, and then each client's retry. A submit's p99 was 1.6 s.

| option | |
| --- | --- |
| A shorter lease in openraft | It also decides when a leader that lacks a majority falls silent, so any hiccup of that length would force an election. Not built |
| A fixed, short patience of our own | Too short for a busy machine, where the old 0.7 s had held. Not built |
| **Patience from the gaps seen, up to the lease** | A follower ends the lease early by handing over to no one, on itself alone. No read rests on the lease |

The first version had a least patience of 250 ms, and forgot a gap in about 25 s. On five machines with 3% of packets lost it held under load, and then
let one election through while idle, in six minutes. We didn't find whether three of TCP's timers ran out together or the leader's virtual machine stood
still. It is now 320 ms, which covers one such timer, and a gap is remembered for minutes. That cost the p99 nothing, for this reason.

With a new leader after 0.3 s, the p99 belongs to the fifth of the clients who were at the lost replica, leader or not: 0.15 s until
they ping, 0.17 s of head start, three round trips to dial and ask another, and the upload again on a cold connection. At 30 ms that is 0.55 s.
The goal of 0.4 s would need a second connection kept warm by every area. That doubles the connections, and was not built.

The other clients no longer hear of the failure at all. Their replica repeats the write at the new leader, since every command may be repeated.
Before, each got an error, moved on, and had one chance in four of moving to the lost replica.

In a drill on those machines the schedule was at most 0.62 s late, but the last result 1.3 s: an area's poll was pinged only every 2 s, so
those at the paused replica heard nothing. Pinging every second brought that to 0.43 s in nine gates of ten, and 0.79 s in one whose verification was slow.
It costs 190 more calls a second, which the cycle's CPU time doesn't show above its noise.

A trunk sends a pulse every 30 ms while a call waits in silence. TCP then sees a later packet acknowledged, and resends a lost heartbeat at once.
Under 3% loss the replicas' kernels counted about ten such quick resends for each timeout.
