# A log of deliveries, and one order

## The problem

Model testers showed 41 ways to lose an input on `7cef2689`. Most had one cause: areas and schedulers worked out afterwards, from file dates, what had
happened to a folder. [Each](standby-inputs.md) earlier [fix](shared-inputs.md) had added another guess, and each guess ended in one date, which then won or lost.

## The decision

The inbox reports only what it saw of each name (`arrival.rs`). An area journals that once, whether the file is taken, refused, unreadable or removed.
A scheduler keeps it in its receipts. Both then ask one function, `Delivery::order`:

1. The later is the one whose machine had the other before it was sent.
2. Or else the one whose span, from sending to arrival, is wholly after the other's. Spans are in the registry's time.
3. Or else the one that is no part of a copied folder, if the copy is plainly old.
4. Otherwise they conflict. A successor holds, and a scheduler keeps the registry's file. Both raise an alarm, which one delivery ends.

A file's date, a former content and a wrong clock can only widen a span. A shipment replaces only what is logged as earlier.
A successor replays what it was given while it waited, since rows, readings, pins and switches outlast their files.

| option | why not, or why |
| --- | --- |
| Date by the stamp | Loses a list that was prepared earlier |
| [Date by arrival](alternatives/standby-dates-by-arrival.patch) | A late retry undoes a newer list |
| Have senders number their files | Exact, but every feed would have to change |
| Join the two lists in a conflict | Safe for a battery's outage, but not for a load's, a switch or a forecast |
| **Spans, and a conflict where they overlap** | Chosen |

The active copy obeys any file that it sees come, as one alone does. To doubt there would stop an area with no fault.

## What it costs

A sync for each forecast or list, a larger witness, and a new link, so a pair has none between its two upgrades. The witness begins with what 0.4.0 reads,
so either copy may go first. While the standby is out of reach, a repeat of the same bytes is witnessed too, for one log entry each.

## An administrator's files

The registry reads no file. To let only schedulers deliver would break a documented call. To schedule from the last good set would make a schedule name a version
that it didn't use. So a scheduler delivers the last good file again, with its old date, and the history then shows any scheduler that a delivery was undone.

## What went wrong on the way

Seeded histories drive the real inbox (`histories.rs`, in the area's and the scheduler's tests). Every script held before they were written, and they still found these:

- A list that came again at a stopped scheduler passed for a copy of an overtaken delivery, and was dropped with no alarm. Its span now runs to the second arrival.
- A list that came just after a restore passed for part of it, though the restore had kept its dates and this one's was new.
- In one run, and not in its repeat, a restore undid a saved list. By reading, the restored one had passed for cut short, and with its lost rows for a new one. Such a list now conflicts if it was found.

By reading, a successor heeded only the witness, and not a shipment that it was in conflict with. A replay could also put an older forecast's rows over the shipped record's.

## Do the histories catch 0.4.0's mistakes?

They need calls that 0.4.0 lacks, so [a patch](alternatives/deliveries-of-0-4.patch) plants its guesses back, one for each value of `OLD`.
The area's histories at first caught one of six: another delivery nearly always hid a loss before a takeover showed it. A workload in which each event is followed by a takeover catches all.

| `OLD` | two copies | two schedulers |
| --- | --- | --- |
| `undated-is-oldest`, `last-arrival-wins` | Fails | Fails |
| `stamp-decides`, `shipment-overwrites`, `removal-forgotten`, `unreadable-overwritten` | Fails | Not theirs |
| `restore-is-delivery` | Not theirs | Fails |

One copy passes with each, since it orders nothing. The new workload also found [a bug](bugs/fresh-list-taken-for-restore.md).

## What can't be known

- After a restore that gives new dates, an area's list that comes again within 20 ms, and twenty of the copy's own steps, is part of the copy.
- So is a former list with an old date, if it comes within 10 s of a stopped standby's whole folder. It gives way with no alarm, and is kept in `state/replaced`.
- A delivery that only a lost disk had is lost.
