# Log version 8

## The problem

The ledger had to compare revisions where it had compared times, for the meter and for the schedulers' inputs. Pages of history are named by their hash, so [an old entry must still give the same bytes](log-6.md).

| change | the plain way | what would break | chosen |
| --- | --- | --- | --- |
| A meter row's rank | A new field, with new commands and records | Nothing, but it needs old copies of five types | An enum whose first two cases are stored just as `Option<Timestamp>` was. No old entry has the third, so all replay as they did |
| A file's revision | Keep it only in the newest inputs | History would show revision 0 for every file | A new command and a new record. The old ones are read as revision 0 |
| A file's date | Replace it by the revision | A scheduler of 0.5.0 reads it, and ages need it | It stays, and orders nothing. A change with no revision takes the next amendment, so old callers need no code of their own |
| An area's drift at the gate | A field of the frozen state | See below | It is left out of the binary form, and stored beside it |
| A note that repeats the last | Drop its event | Replay | A new command |

`log-7.bin` holds 1,200 seeded entries as `28777fa1` applied them. It has no accepted summary, whose rules didn't change.

**A wrong guess.** We took the log and the archive for the only places that store a frozen state, and gave it a type parameter for the old layout. The upgrade tests then failed to read any release's saved audit evidence, which holds one too.

## Telling releases apart

Each call now names its release. Earlier ones name none, and 0.5.0 must still be served.

| option | why, or why not |
| --- | --- |
| Refuse every caller that names none | It breaks 0.5.0, and every client of somebody's own |
| Log each area's release with its start | It misses standbys, schedulers and consoles |
| **Go by what a call leaves out** | Our client never sent a `user-agent`, and gRPC libraries do. Of ours, only 0.5.0 names its cluster |

The list has a call of its own, since a ping that carried it would grow by about 100 kB for 3,800 areas.
