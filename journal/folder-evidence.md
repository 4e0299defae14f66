# Evidence of what happened to an unwatched folder

## The problem

Two fixes of [the delivery log](deliveries.md) each broke plain use, since two histories leave the same input files.

| the files | harmless | harmful |
| --- | --- | --- |
| A new forecast with no row for the running period | It was the only one: [restart-over-roll-holds](bugs/restart-over-roll-holds.md) | Another changed that row first: [restart-brings-back-old-row](bugs/restart-brings-back-old-row.md) |
| Every file has a new date | An export: [copied-export-drops-outage](bugs/copied-export-drops-outage.md) | A restore: [restored-folder-undoes-delivery](bugs/restored-folder-undoes-delivery.md) |

We had written that nothing could tell them apart. That was wrong: the process can leave something in the folder that the two treat differently.

## A second name for the forecast

A rename stamps the file that it replaces as well as the one that it moves. A hard link keeps the old one, so a later process can compare the two stamps (`inbox/src/tether.rs`).
The link is made only once the journal has that forecast's rows, so it also covers a kill while syncs stall.

| option, none built but the last | why not, or why |
| --- | --- |
| Keep the rows after a short stop | Two forecasts fit in any stop. The scripts' stops are 2 s and 4 s |
| Keep them if the other rows are unchanged | In the harmful script they are |
| Outputs that are safe under every row | Nothing bounds a row that was never seen |
| **A hard link** | Exact to [one tick of the clock](bugs/queued-forecasts-pass-for-one.md), and where it fails the area holds |

`chown -R` stamps both files at once too, so an empty file beside them must be untouched. The link's name has its inode and time of birth, so a copy doesn't pass for it.

## A mark in the scheduler's folder

`flexgate.mark` holds its own inode and time of birth, and is made anew after each delivery (`inbox/src/mark.rs`). A restore brings back an earlier one's words. The mark only lifts doubts: without it, the dates decide as before.

| option, none built but the last | why not, or why |
| --- | --- |
| Join the two lists of outages | A restore would bring back outages that have ended, and it does nothing for a case or a forecast |
| A hidden mark | `cp backup/* input/` would leave it alone |
| **A plain one** | Chosen |

The first form required a file to be newer than the present mark. The export's unchanged files renewed the mark while its list was still waiting to stand, so the script still failed.
A running scheduler now goes by the time since which it has always found a sound mark.

It also vouched for too much: [markless-backup-undoes-outage](bugs/markless-backup-undoes-outage.md).

## Where the mark can't tell

An export of a former list and a restore without the mark are the same calls. We first chose the registry's list each time, and called that safe. It put 46 MW on a dead line.

| option | why not, or why |
| --- | --- |
| Keep the registry's | An export [loses its outage](bugs/whole-export-over-restart-drops-outage.md) |
| Take the folder's | A restore [undoes an outage](bugs/markless-backup-undoes-outage.md) |
| **Count the outages of both, with an alarm** | Chosen, but only under a sound mark. A restore that spoils it still brings back nothing |

That list is dated a microsecond after the registry's, so any real delivery outranks it (`desk/outages.rs`).

## Files that overtake each other

We had taken [queued forecasts](bugs/queued-forecasts-pass-for-one.md) for a matter of stamps. That is so only during a stop: a running process is told of every rename.

| option | why not, or why |
| --- | --- |
| Look sooner | Judging a file takes longer than a rename |
| Count the renames, and hold if a look finds two | Written first, and not run. Any sender with a queue would cost the running period its outputs, and lose readings as before |
| **A thread that opens each file as it comes** | Chosen. The next look takes them in order (`inbox/src/catch.rs`) |

The kernel joins like events that follow each other, so two renames in a pause would count as one. A watch on the file itself puts another event between them.
`ties.csv` is usually not there to be watched, so fanotify counts its renames (`tally.rs`). A placeholder would have done too, but senders take the file's going for their receipt.

No thread wakes between two renames of a queue. So a draft is opened when it is made, and known again by the rename's cookie (`staged.rs`).

Where the bytes are gone even so, the next file makes up for its own rows. Other ties and stores are in doubt until they have a row, which costs a sender of whole files nothing.
A forecast only warns, since [to hold cost a harmless pair its outputs](bugs/quick-forecasts-withdraw-outputs.md).
