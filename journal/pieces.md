# Publishing a schedule in pieces

## The problem

One replica took a whole schedule, checked every setpoint, and copied it to four others. For 3,800 areas that is 23 MB. At 100 MB/s the copies alone need 0.92 s of its link, and the check 1.5 CPU-s and 558 MB of summaries.
A schedule also has 4.19 kB for each area, so with 9,241 buses and 10,000 areas it reaches 66.7 MB, where a message may have 67.1.

**The roof** is the scheduler's own link: 0.23 s for 23 MB. If five replicas each take a fifth, each sends 0.18 s of copies meanwhile.

## The options

Only the last was built.

| design | verdict |
| --- | --- |
| A larger message | It lifts the limit, and leaves all the work on one link and one replica's cores |
| The scheduler sends every replica a copy | Its link then carries five, and a majority's copies rest on its word |
| Erasure codes | Fewer bytes, but repair, backups and the stores would each need a second kind of payload |
| A share for each replica, named in the entry with its checker | A silent replica's share needs a second path, and a slow one sets the pace |
| **About 15 pieces, which any replica takes when it has room, with receipts** | A silent replica gets none, and a slow one fewer. A piece is an ordinary payload |

Receipts go from replica to replica, so the scheduler vouches for nothing. The replica that publishes does the work itself for any that it lacks, so there is one path for every failure.
A receipt's copies count for 8 s only, since nothing repairs a piece until an entry names it. The leader counts each piece's holders again as it appends.

A schedule of up to 32 areas goes whole, since pieces cost two more round trips.

## A straggler

A replica whose link has just thinned is dealt three pieces like any other, since it still answers pings. The schedule then waited for them.
Now, once one replica has all that are left, it gets as long again as the others took, and at least 150 ms. Then those that have stored a piece are given its pieces too, and `Publish` follows them if they are first.
That is three more pieces at most, and none if all replicas are about as slow. A limit for each piece would have repeated them all in a busy cluster.

| `fan_in publish --no-calm --thin-leader`, three runs in turn on a busy machine | before | after |
| --- | --- | --- |
| published, s | 1.30, 2.69, 2.33 | 0.86, 0.98, 0.76 |
| served by the thin replica too, s | 2.80, 3.04, 2.82 | 2.54, 2.40, 2.00 |

With no fault it takes 0.2 s, so the floor of this rule is about 0.5 s. The second row is bounded by the thin link, and [is still open](bugs/thin-leader-delays-gate.md).

## Figures

[The figures](../docs/figures/registry.md#publishing) compare the whole, pieces and a draft. The first measurements were lost, so those were made later, on a busy machine.
With 3,800 areas on many machines, publishing took 1.1 to 1.8 s from the finished schedule, with no draft. The estimate had been 0.6 s. Where the rest goes was not traced.

## How it is checked

`simulate --pieces` strikes replicas and schedulers within a publication's ten messages: kills, pauses, cuts, wipes and old disks. 600 new seeds, from 50,000, published 3,963 schedules and broke no promise.
The planted bug `PieceOnOneDisk` shows that the check of copies can fail.
