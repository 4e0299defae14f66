# Keeping every meter reading

## The problem

Model testers showed thirteen ways to lose a reading or pay the wrong sum. [The first design](accounts.md) sent readings along with the fallback, which needs only the newest.
Rows waited in memory, and the ledger kept one sum that only moved forwards. We had guessed that a lost row costs nothing, since a cut-off area is soon on fallback. But the paid periods are the first of a cut.

## Who keeps the rows

We weighed these on paper, for 380 areas with a reading every 10 s, and built only the last.

| option | why, or why not |
| --- | --- |
| The ledger keeps a week's rows | 23 million rows in every snapshot |
| The archive keeps them, and a statement makes the means | The simplest rule, and it would join any two copies' rows. But a month's statement would read 98 million rows in place of 1.1 million means |
| The area sends means | Neither copy of a pair need have all of a running period |
| **The ledger keeps three periods' rows, and each copy 8 days'** | About 4 MB more in a snapshot, and as much in each area. A live reading costs the log no more than before |

To mend an older period, the area sends all of its rows, and one on either side. Plain replacement would let a wiped area spoil a good mean, so the mean of the most rows stands.
A count alone was our first rule, and was wrong: a period's single row, closed by a later reading than the true next one, ties with the right mean. So a tie goes to the one that was closed sooner.

## The standby

Shipping its rows to the active copy fails just when they matter, which is when the link is down. So it sends them to the registry, with a call that has no incarnation.
Nothing orders such calls, so they add rows and never replace one. The active copy uses the same call, with a stamp, for a backlog and while it has no usable fallback.

What remains: if each copy has only part of a period, and one stays cut off for over half an hour, the parts are not joined. The operator can send the rows again.

## The area's files

One file for each hour is replaced whole. An appended log would write less, but needs compaction, and one damaged record would hide all later ones.

## The upgrade

Only sums are known of the periods that 0.4.0 metered. They keep its rule, the running one included, so an upgrade changes no mean.
