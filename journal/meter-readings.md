# Keeping every meter reading

## The problem

Model testers showed thirteen ways to lose a reading or pay the wrong sum. [The first design](accounts.md) sent readings along with the fallback, which needs only the newest.
Rows waited in memory, and the ledger kept one sum that only moved forwards. We had guessed that a lost row costs nothing, since a cut-off area is soon on fallback. But the paid periods are the first of a cut.

## Who keeps the rows

We weighed these on paper, for 380 areas with a reading every 10 s, and at first built only the last.

| option | why, or why not |
| --- | --- |
| The ledger keeps a week's rows | 23 million rows in every snapshot |
| The archive keeps them, and a statement makes the means | The simplest rule, and it would join any two copies' rows. But a month's statement would read 98 million rows in place of 1.1 million means |
| The area sends means | Neither copy of a pair need have all of a running period |
| The ledger keeps three periods' rows, and each copy 8 days' | About 4 MB more in a snapshot, and as much in each area. A live reading costs the log no more than before |

To mend an older period, the area sent all of its rows, and the mean of the most rows stood. We guessed that some copy always has them all.
Testers showed four ways in which none has: an upgrade, restarts in turn, a long cut and a batch's edge. Counting rows can only choose between parts, and the answer is their union.

So we now combine the second option and the last. **The archive keeps every row, on a shelf of its own, and the ledger still files the means of the latest periods.**
A row for an earlier period files a note that the period is reopened, and only for those does a statement read rows, with the same function.
The area no longer gathers or thins whole periods. By our estimate a row takes about 90 bytes of archive, or twice that if both copies of a pair get it. A backlog goes 2,400 rows at a time, not 4,000. We haven't measured a statement after a backfill of the whole fleet.

The alarm needs means in the ledger. So that keeps rows back to the last period that met its setpoint: three periods as a rule, and nine at most.

Rows that no cycle covers yet could have waited in the ledger, but a day with no scheduler would put 3 million in each snapshot. They are filed under the present cycle, and the note says where to look.

## Which row stands

At first, whatever the active copy sent last. That took the order of sending for the order of delivery, so an old disk or a successor undid corrections.
Now a row carries when its file was delivered, by the registry's clock as the area knows it. Sending is then harmless to repeat, and a standby can correct too.

| other option | why not |
| --- | --- |
| A counter in each copy | It goes back with the disk, and two copies' can't be compared |
| Each correction names the figure that it replaces | A copy that missed the wrong row can't correct it |

One copy's corrections are ordered whatever its clock does. The fallback follows the row that stands.

## When a row came

At first it was dated once, by whatever the area then took for the time. We guessed that clocks are seldom wrong just when a correction comes. But a copy that is cut off or has just started is the one that misses corrections.

| option | why, or why not |
| --- | --- |
| Never believe a jump until it is confirmed | A paused machine's jump is real, and its corrections would lose |
| Send each row's age, and let the ledger date it | A call that is held up makes its rows newer |
| Save it undated, and date it back from the replicas' next answer | Built. It can't be sent before then anyway |

Two cases have no evidence to go by. Undated rows from before a reboot are dated by the machine's clock, and no later than the boot, which [may be wrong](bugs/reboot-undoes-meter-correction.md). And if most replicas' clocks go back, deliveries to different copies within that step [may be misordered](bugs/step-back-undoes-meter-correction.md).

## Rows whose sending nobody saw

We took a row's arrival for its sending. Testers showed three ways in which an old row arrives late, and so undoes a correction: a second gateway's backlog, a `PUT` that
waited out a pause, and a restored folder. Each now counts as sent at the earliest time that it can have been, which its own dates give.

| other option | why not |
| --- | --- |
| Date every `PUT` that follows a pause from the pause's start | A correction that got 200 could lose to the row that it corrects |
| Drop an abandoned `PUT` | A lone area that was paused would lose those readings |
| Date every file that is found at a start by its last row | A corrected file with the same dates, put there during a restart, would lose |
| Tell samples by the fractions in their dates | Other feeds have those too |

A restore that is copied over a running area's folder is a delivery like any other. So is a restored file once its feed appends to it, with all its rows.

## Rows that a file repeats

A feed may send a growing file every 10 s, and an operator may repeat a row to overrule the other copy's. The two look alike. We weighed these on paper.

| option | why, or why not |
| --- | --- |
| Send every repeat | A day's growing file makes 37 million rows |
| The registry tells areas which dates were corrected | It can't compare closed periods' rows, so two copies would answer each other for ever |
| Send repeats only after the copies were out of touch | Built. In step, each is shipped the other's files, so a repeat is already news at one of them |

That alone lost a repeat if the other copy died before it had sent it. So a repeated row is also sent once it leaves the file.
A start counts as out of touch, since the disk may be old. An allowance of a row a second bounds the cost while a standby stays down.

The waiting repeats were at first only in memory, and [died with both copies](bugs/repeated-row-dies-with-restart.md). All have the last delivery's time, so one file holds them, where marking each row would rewrite every hour of a growing file.
A start keeps them back for at least 15 s, or until the next delivery. Otherwise a day's growing file would go twice, which is 72% of a cycle's writes.

## The standby

Shipping its rows to the active copy fails just when they matter, which is when the link is down. So it sends them to the registry, with a call that has no incarnation.
The active copy uses the same call for a backlog and while it has no usable fallback, and a retired area for its last periods.

## The area's files

One file for each hour is replaced whole. An appended log would write less, but needs compaction, and one damaged record would hide all later ones.

## The upgrade

Only sums are known of the periods that 0.4.0 metered. They keep its rule, the running one included. Its gaps follow the new rule.

A sum can't be joined with rows, since nothing says which of them it has. Nor may just any rows replace it: an upgraded area reads its last file again, and that may begin in mid-period.
So it gives way only to a period that is sent whole, or to evenly spaced rows that reach both its ends, and only once one of those was delivered after the upgrade. An upgrade alone changes no mean.
