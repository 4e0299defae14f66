# Cycles that a leap makes void

Going back lets a period come twice. Three parts had each assumed that it can't, or had guessed in their own way: [the removal of uploads](bugs/repeated-period-erases-summary.md),
[an area's orders](bugs/cut-off-area-follows-leap.md) and [statements](bugs/confirmed-leap-still-paid.md). They now ask `ledger/src/void.rs`.

A void is a cycle's number and a time. It covers each earlier cycle whose period had not ended by then. Going back makes one, and so does a confirmation. Areas heed both kinds, since to hold is safe.
Statements heed only a confirmed one, since clocks that went back may be the wrong ones.

| question | options | chosen |
| --- | --- | --- |
| How an area knows | It drops the orders from the open cycle's start on, or the view lists the voids | The list. An area that was away would miss the periods between the turn and the open cycle. And a restored registry also opens old periods, though their schedules were right |
| When the clocks were put right | At the confirmation, or at the first stamp that fell | The stamp, so that a late answer voids the same periods. The ledger keeps no stamps, so the replica reads the timeline, and the command carries the time |
| Which uploads to keep | Look up every cycle with that start, or keep all | All. It is a few cycles' refused uploads, and the other cycle may still be open |

## Where a leap began

A confirmed void at first had no lower end, and [took periods from before the leap](bugs/confirmed-leap-voids-earlier-periods.md). `ledger/src/leap.rs` now looks for the beginning.

| option | verdict |
| --- | --- |
| Cycles that ended with a stamp after the clocks were put right | It misses the running period of a lasting leap, and takes too many if the clocks were set back too far |
| Cycles since a scheduler's last skip | A short leap causes no skip |
| Cycles since the last hole in the stamps that is as long as the fall, or longer than a working exchange is ever silent | Chosen. Every leap leaves one, and its size also bounds how far the clocks can rightly fall |

An outage leaves a hole too. We take the last, since a void can't be undone. Starts rise with the cycles, so the lower end needs no field of its own: the void's time is raised to the first leapt cycle's start.

## A lasting leap needs a person

Take two exchanges whose machines and meters all get their time from one server. In the first, it is an hour ahead from 10:00, and is put right two hours later. In the second, everything is off for an hour from 10:00, and the server is wrongly set back by an hour two hours after that.
A steady clock is lost with its machine's power, so in the first let the machines restart as the server jumps. Every process then reads the same clocks and gets the same messages in both, and must do the same.

In the first, the last hour's periods must be scheduled again. In the second they have been delivered, and [going back loses their lines](bugs/lasting-leap-never-goes-back.md). So no rule is right for both, and the difference is known only outside.
Meters with clocks of their own can forbid going back, and do. We didn't let them order it, since it can't be undone and nothing says whose clocks they follow.

What can be fixed is that the person's way always works. It didn't in two cases:

- The order was refused once the clocks had passed the open cycle's opening again, so the leap stayed paid.
- If the clocks were put right between a gate and its schedule, the next cycle had a true stamp. There was then no alarm, and the order was refused.
