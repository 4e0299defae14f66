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
