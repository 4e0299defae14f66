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

Release 0.5.0 gave each row the time when its file was delivered, by the registry's clock as the area knew it. We guessed that clocks are seldom wrong just when a correction comes. But a copy that is cut off or has just
started is the one that misses corrections. So rows were saved undated, and dated back from the replicas' next answer. Rows whose sending nobody saw, from a gateway's backlog, an abandoned `PUT` or a restored folder, each needed a guess of their own.
Three cases still had no evidence to go by: [a reboot](bugs/reboot-undoes-meter-correction.md), [a step back](bugs/step-back-undoes-meter-correction.md) and [one fast replica](bugs/one-fast-replica-undoes-correction.md).

**Now a row carries its document's revision,** and the dating is deleted. Only the sender knows which of its files is the newer.

| other option | why not |
| --- | --- |
| A counter in each copy | It goes back with the disk, and two copies' can't be compared |
| Each correction names the figure that it replaces | A copy that missed the wrong row can't correct it |
| Send each row's age, and let the ledger date it | A call that is held up makes its rows newer |
| The registry tells areas a time that only rises | It mends a step back, but not a reboot during a cut |

A gateway has no documents, so its sample ranks by its own date, below every revision. Rows from 0.5.0 keep their times, in the same class. Revision 0 is no sender's number, and its file may be of any age, so it only fills gaps.

An area numbers a plain file itself. With a wiped disk it would number a correction below the row that it corrects, and answer 200. So its view has the highest revision that the registry has had.

A clock is still needed to say that a row is in the future. Such a row is marked void, and not removed, or reading its document again at the next start would bring it back.

## Rows that a file repeats

A feed may send a growing file every 10 s, and an operator may repeat a row to overrule the other copy's. The two look alike. We weighed these on paper.

| option | why, or why not |
| --- | --- |
| Send every repeat | A day's growing file makes 37 million rows |
| The registry tells areas which dates were corrected | It can't compare closed periods' rows, so two copies would answer each other for ever |
| Skip every repeat | A model of two copies loses a correction in it: one copy sends 1.1, the other 1.9, and the first repeats 1.1 |
| Hold back the newest document's repeats until they could matter | Built |

A held repeat is sent, with its new revision, in four cases:

1. The next document no longer has it. So a sliding file costs each row twice at most.
2. A late document has another figure in its period, which the other copy may have sent.
3. Its document leaves out a row beside it, such as a sample or a wild figure, which it may then replace.
4. The registry may have had a revision that this copy never saw: before its start, or while the copies were out of touch. An allowance of a row a second bounds the cost while a standby stays down.

The fourth was at first a flag, which the next sending cleared. But an old disk's repeats can clear it before the feed's next file comes. It is now the highest revision that is in doubt, and a repeat is due while its row was last sent below that.

A seeded test sends overlapping files through two copies, in any order and with power cuts. It compares the statement with one from a ledger that got every row of every file.

Held repeats have one file, where marking each row would rewrite every hour of a growing file.

## The pace

The pause between calls used to triple after each, whatever its size. So [one-row corrections waited 40 s](bugs/corrections-wait-ever-longer.md), while a declaration took 2,400 rows along with no limit at all.
Both now draw on one budget of 24,000 rows a cycle, and only a failure lengthens the pause. By our count of its bytes a row takes 0.09 of the 4,000 writes that an area has in a cycle.

## The standby

Shipping its rows to the active copy fails just when they matter, which is when the link is down. So it sends them to the registry, with a call that has no incarnation.
The active copy uses the same call for a backlog and while it has no usable fallback, and a retired area for its last periods.

## The area's files

One file for each hour is replaced whole. An appended log would write less, but needs compaction, and one damaged record would hide all later ones.

## The upgrade

Only sums are known of the periods that 0.4.0 metered. They keep its rule, the running one included. Its gaps follow the new rule.

A sum can't be joined with rows, since nothing says which of them it has. Nor may just any rows replace it: an upgraded area reads its last file again, and that may begin in mid-period.
So it gives way only to a period that is sent whole, or to evenly spaced rows that reach both its ends, and only once one of those was delivered after the upgrade. An upgrade alone changes no mean.
