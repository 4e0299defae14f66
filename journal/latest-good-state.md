# Outputs rest on each point's latest good state

[Points](gateway-points.md) had one state each, which was overwritten and believed for ever. Model testers showed five ways in which valid
outputs then put a line at 125%. The rule is now: the latest good state that any process has seen counts, it lapses as a reading does, and an unclear order holds.

## Options

These were weighed by reading, and only the chosen ones were built.

| question | rejected | why |
| --- | --- | --- |
| What a gateway saves | Only the moves that no copy has taken | The copy that took one may be lost with its disk |
| The same | Only each move's own date | A gateway that was deaf for a while would lose to another's older word. So later dates are saved too, within 5 s |
| A state from the disk | Trust it as the gateway's next word | The disk may be behind what was told. It counts only by its date |
| When copies merge | At every update | After the time is set back, a standby would return a state that the same gateway has since replaced. So it compares only at a whole record, and offers that until it is taken |
| A lapsed point and its row | Any new list ends the hold | A feed that repeats a row which the point had overruled would close a tripped breaker. So only a changed row counts, or one that agrees with the point |
| Naming missed points | By element | The breaker at a branch's other end would pass for the lost one |
| A row's date | Its own list's arrival | A later list repeats earlier rows, so the date lies between the first new list and the last |
| The same | Trust any arrival | A list that waited in the folder has its marker's date, which its sender may have set. That can only make the order unclear |
| A dead station | Leave the server | With a station dead on both, or one on each, the gateway would change servers for ever |
| The same | Let the newest link have every point | A passive server's stale values would count half of the time |

## The seeded test

`crates/gateway/src/tests/switchyard` runs two real hubs and two real state machines against three breakers, with restarts, wipes, cuts, takeovers, invalid
points and lists that are held up. A plain account of what each process was told says what the active copy may go by, and when it may hold.

It first failed on 7 of 60 seeds, and then on more. That led to one change in the product: a list from before a point's state can no longer answer a hold. The rest lay with the
test, which judged old lists as new at a start, and didn't know the manual's rule that a list which comes during a hold speaks for all of its rows. That rule stays weak against a feed
that repeats stale rows, but nothing tells such a feed from an operator. 150 seeds then passed, with 2,961 checks that had outputs and 1,658 that held.

Each of four faults that we planted failed it within its 40 seeds: no merging, no lapse, no memory at the gateway, and rows dated by when they come into force.

It lets an area hold for any row that differs from an invalid point. The area's own tests pin which of those orders are clear.

A routine `outages.csv` was suspected of ending a lapse for good. It ends one only where it agrees with the point's last state, as the operator's own cure would, and the point's next good state counts again. `a_routine_list_ends_no_lapse_of_a_trip_and_outlasts_no_later_state` pins that.

## Ties

A point that stays on after the neighbour has taken the section means one of two things. Both breakers are closed for a transfer, or the section has come back unseen.

| option | why, or why not |
| --- | --- |
| Report nothing, as 0.6.0 did | The neighbour counts on a section that it has lost |
| Report a closing after each gap | In a transfer the opening then reports nothing, and the neighbour carries a load that it doesn't know of |
| Dispute only after a gap that covers the switch | It needs to know when the point was last valid, through restarts. And while both are closed, the neighbour's model is wrong as well |
| Dispute whenever it is on after the switch | Built. The report's date marks the dispute, so either side can settle it with no state of its own and no new command |
