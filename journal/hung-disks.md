# Disks that hang

Testers kept finding one more write that a withdrawal waited for, and each was mended alone. `tests/bugs/outputs/hung-disk.py` now hangs each folder of each role in turn.
It then trips a breaker, runs eight impatient readers and a busy feed for 40 s, closes gates and takes a battery out. At the end the disk comes back.

There are two kinds of hang. `fsfreeze` stops only writes, and was all that anybody had tried. A stopped FUSE server also stops reads and looks at names, as a lost file server does. The second found most of the bugs.

## Before the fixes

| folder | writes hang | every call hangs |
| --- | --- | --- |
| An area's input | Holds | Holds |
| Its `state` | [No results](bugs/hung-state-stops-results.md) | [The old summary stays current](bugs/lost-share-hides-trip.md), and no results |
| Its `outputs` | [A revoked area's stream keeps its rows](bugs/revoked-area-hangs-on-disk.md) | [122 more threads](bugs/lost-share-leaks-threads.md) |
| A scheduler's `folder` or `state` | Not run | Holds |
| Its `outputs` | Not run | 371 more threads |
| A gateway's `state` | Holds | Not run |
| The leading replica's `state` | Holds | Holds |
| A pool's only machine | No results, and a revoked area's stream keeps its rows | The stream keeps unsafe rows, the old summary stays current, and no results |
| The active one of two | Not run | Holds |
| The standby's | Holds | Not run |

After the fixes, all twelve folders hold under both kinds of hang. The area's archive and the cases marked "Not run" were first run then.

## Threads

| design | outcome |
| --- | --- |
| A lock at each place that is found to leak | It was the custom, and each new place had to remember it |
| One limit for each disk | Not built. An area runs its writes of outputs through the disk of its `state`, so hung saves would have held them up |
| A lane for each place in the code, known by its closure's type | Chosen. It sits in the two functions that all of an area's blocking work goes through, so new code has it unasked |

The script counts no idle threads. With them, an area gained from 1 to 33 with no leak, as the machine's load varied.
Its limit of 40 more threads in 40 s can't see a slow leak. Runs of 240 s that listed each thread's system call showed one more: each try at renewing a certificate kept a thread, two a minute. Now two tries may be under way.

## Reads

A plain time limit on reading the output files would turn a busy machine into a needless hold. So a read is given up only once the state machine knows that some file has wrong rows.

Every call looks at its key's file, to notice a new certificate at once. To do that on another thread everywhere would cost each call two wake-ups, and to do it less often would delay a new key.
So only keys on a file server get the other thread.

## A wrong guess

With the gate before the readers, the scheduler seemed to hold. Once its files are a cycle behind, it answers 503 without reading them. The leak shows only before that gate.
