# The registry

## The problem

380 areas may save 920 kB each at the same instant, on five replicas with fsync and TLS. That must take
under 1.15 s, a withdrawal in the middle of it under 100 ms, and a replica under 500 MB. Nothing
acknowledged is ever deleted, yet neither a snapshot nor a restart may slow down as history grows.

Figures are from the `fan_in` example on a quiet 32-core AMD EPYC virtual machine, whose five replicas
share one disk. Each is the median of three runs. On the machine used for building, the same burst took
1.1 to 3.2 s, so no choice was made from those runs.

## Payloads in the log, or beside it

Both were built. The loser is `alternatives/payloads-in-the-log.patch`.

| | all saved | a small write, p50 | p99 | peak memory |
| --- | --- | --- | --- | --- |
| inside the log | 1,938 ms | 827 ms | 1,694 ms | 872 MB |
| beside it | 901 ms | 9 ms | 86 ms | 167 MB |

In the log, every byte goes through the leader, in order, and a small write waits behind all of it.

## Tuning the burst

| change | all saved | small write, p50 | p99 | memory |
| --- | --- | --- | --- | --- |
| five copies at once, 64 writes at once on each replica | 1,164 ms | 38 ms | 196 ms | 318 MB |
| 4 writes at once | 1,341 ms | 11 ms | 155 ms | 321 MB |
| 2 writes at once | 1,647 ms | 7 ms | 114 ms | 328 MB |
| 4 writes, and 8 uploads at once in place of 32 | 1,437 ms | 10 ms | 112 ms | 169 MB |
| **4 MB of writes, 8 MB of uploads, a majority of copies first** | 901 ms | 9 ms | 86 ms | 167 MB |
| the same with 16 MB of each | 839 ms | 28 ms | 117 ms | 228 MB |
| the same with mimalloc | 1,008 ms | 10 ms | 115 ms | 245 MB |
| the same with 16 threads in place of 8 | 972 ms | 10 ms | 113 ms | 195 MB |

- A small write's median is set by how much is queued at the disk ahead of the log's sync. So payload
  writes are limited, and the log file is filled with zeros in advance, which spares its syncs any
  change of metadata.
- Three copies are all that an acknowledgement needs. Sending only those *always* would leave every
  payload waiting for repair, and a slow replica on the path of ordinary uploads. So it happens only
  while uploads are queueing.
- Wrong guess: that page faults made the allocator the limit. mimalloc was no faster, and larger.
- Wrong guess: that bytes were the cost. 380 summaries of 80 kB took 706 ms, so files were. Drafts were
  written in one shared folder and moved. A small C program doing only the file work took 530 ms that
  way and 360 ms with each draft beside its file, which was adopted. With no draft it took 290 ms, but
  then a file's existence wouldn't prove it whole, and repair would have to read everything.
- The benchmark first made its small writes from the runtime that was also encrypting 350 MB, and so
  timed its own queue as well. They now have a thread of their own, for etcd too. The tables above are
  from before that change and the one to drafts. After both, five runs gave 837 ms, 9 ms and 71 ms, and
  the 80 kB burst 494 ms.

That left the p99 at 71 ms against a goal of 20 ms, and memory at 366 MB once a scheduler had fetched
everything. Two malloc arenas brought that to 218 MB, and doubled the p99 and the time to publish.

Elections held through a 380-area drill that kept all 32 cores busy for over three minutes: one leader
from start to end.

## Holding a burst back

On a memory file system the p99 was no better, so the queue was in the process: every replica decrypted and
copied its 70 MB at once. Now an area's HTTP/2 window is narrow, and its body is read only in its turn.
A turn lapses after 20 ms, or a slow link would hold up the rest.

These ran on a saturated machine, in the order A B C C B A, twice each. The noise is as large as the
gain in time, but not as that in the p99 or memory.

| | all saved, ms | small write p99, ms | peak memory, MB |
| --- | --- | --- | --- |
| A: 4 MB windows, 8 threads | 1,211 to 2,084 | 209 to 725 | 235 to 262 |
| **B: 128 kB, four turns, 4 threads** | 941 to 1,692 | 62 to 197 | 111 to 119 |
| C: the same with two turns, and 4 MB passed on at once | 994 to 1,693 | 44 to 195 | 75 to 94 |

C was not taken, because two turns of 20 ms would admit only 100 distant uploads a second. Holding back
at the socket was not built: pings would wait too, and clients would take the replica for dead.

## Processor time

Wrong guess: that summaries' bytes were the cost. In a profile of `fan_in cycles`, hashing, decoding and
encryption are a few percent each. Calls are over half, since one write was about fifteen of them, and
creating and syncing files a fifth.

| change | effect |
| --- | --- |
| A poll's read barrier waits up to 0.2 s, unless its answer is ready | A write no longer causes a round of heartbeats of its own |
| An area's poll is pinged every second, not every 0.4 s | 570 fewer calls a second. An area leaves a paused replica in 1.4 s, not 0.8 s |
| Only the areas that changed are woken, and only new payloads are looked for | Both grew with the square of the fleet, or with time |
| Appends 5 ms apart | 11.0 to 10.2 CPU seconds a cycle, side by side |
| 2 threads or 1, in place of 8 | 8.3 to 7.3 and 6.9 CPU seconds, side by side. Four were taken |
| Every replica checks a share of a schedule | Close to published, with no solve, 213 to 171 ms on one machine. It is meant for small replica machines |

Drills of 380 small areas used about 15 CPU seconds a round before and 9.5 after. Summaries shrank from 260
to 85 kB in between, and the loads differed, so not all of that is these changes.

Counting calls in a storm drill of 110 s, on an overloaded machine, gave 135,000. Pings of waiting areas were 37%,
and the rounds of heartbeats behind reads about 18%. The writes themselves were under a third.

| change | |
| --- | --- |
| An area's poll is pinged every 2 s | Halves the pings. An area leaves a paused replica in up to 2.4 s |
| A committed write vouches for the reads that began before it | A poll seldom needs a round of its own |
| A scheduler looks every 0.2 s, and at the changed areas only | Its looks had cost the fleet's size times the storm's length |
| Keys are agreed over X25519, where rustls chose P-384 | 1.8 ms less for each handshake, and as strong as the P-256 certificates. Listing it first was not enough |
| Appends 15 ms apart, and no heartbeat after an append | 6 to 19% less CPU, but every write in a storm waits longer. Not taken |
| One thread | 14% less, but a burst and a schedule's check need several. Not taken |
| Decoding summaries between the gate and the schedule | The check is 0.1 to 0.25 s of a 1,520-area publication. It would hold a fifth of the fleet in memory, decoded. Not built |

Side by side in `fan_in cycles`, whose clients seldom wait, the first three saved only 3 to 6%. The profile is flat: half is
the kernel, mostly waking threads, and no function of ours reaches 1%. Pack files were not built.

Wrong guess: that 15 times the CPU for 10 times the fleet meant quadratic work. The larger storm also lasted 6.6 times
as long, and waiting costs by the second. With both at 33 s it is 27 and 100 CPU s.

## A copy that was wiped before its entry

Playing `every_disk_can_be_wiped_in_turn` with other timings lost an acknowledged summary in one run of 20. A replica
confirmed its copy and was wiped. It recovered, found nothing missing, and said so. Only then was the entry proposed, on the
strength of that copy. The next wipe, within repair's half second, took the last one. Raft's quorums were already tied
to one set of boots, and now a payload's are too: the leader refuses an entry whose payload was stored under another set.

## One wrong clock

With a shortened cycle, the gate counts from the stamp on the cycle's opening, which came from one replica's clock.
Counting from when a scheduler first saw the cycle would restart with the scheduler. Asking for the time at each gate would
add two round trips to it. So replicas compare clocks every second, and every stamp is right, the timeline's too.

## Memory that kept rising

With 12 areas a replica grew by 0.2 MB a cycle. In over 1,000 cycles it went from 6 to 42 MB, but with one
malloc arena it stopped at 20 MB, so nothing leaked. A small fleet took a hundred cycles to fill the log to
its first snapshot. Then each thread in turn kept the memory of a snapshot: a copy of the state, and 2 MB
of zeros. Snapshots now come every eight cycles and allocate neither. It is at 13 to 17 MB from the 100th
cycle, and 14 to 19 MB at the 500th. `bench/drift.py` ends before that plateau: its largest replica goes
from 32 to 41 MB in 96 cycles, where it went from 54 to 81 MB.

## Unused uploads

| option | why not |
| --- | --- |
| Remove it when its entry is refused | Most were never proposed: the area gave up, or the other scheduler won |
| Mark and sweep in the daily pass | Memory grows with history, and one mistake deletes history |
| Remove it after some time | A paused replica can propose it at any later time |
| **List uploads by cycle, and sweep once that has ended** | |

Only one cycle can accept given bytes, so log order makes this safe, and it removes only what it listed.
Syncing the list would add half as many syncs again, to save a few files at a power cut.

## One file for each payload

Pack files with group commit would need an index from digest to place. It must be loaded at a start, or
kept on disk in step with the packs, and it grows for ever. With one file each, the file system is the
index, a damaged payload is repaired by writing its file again, and a backup is a copy. The price is two
syncs a payload and 27 million files a year. Packs were not built. In a real storm summaries arrive over
several seconds, so the cost for each file is not on the cycle's path.

## History as a tree of pages

The first plan was one sorted table in redb. A new replica would then need a second transfer protocol
beside Raft's snapshot, with its own resumption, and redb scans its file after a crash unless every
commit pays for quick repair. Content-addressed pages reuse what payloads already have: checksums, fetch
on a miss, repair and backup. A page needs no sync until the next snapshot, since the log can produce it
again. What was given up is lookup by key: a query names a kind of record and a range of cycles, and one
area's whole history reads every page of versions.

## The log

The log is bounded by snapshots to a few thousand entries, so it lives in memory and in one file, and no
storage engine is needed. The snapshot is that file's first record.

Followers forward writes and ask the leader for a read index, so clients spread over all replicas and
never look for the leader. Only a fifth of them lose their connection when it dies.

## A roofline, and a second look at the cost

At `fc1ba1d` a cycle of 380 areas with 85 kB summaries cost the five replicas 7 to 9 CPU s. Each step must do this much:

| step | bytes over all five replicas | messages between replicas | syncs, and in a row | far and near round trips |
| --- | --- | --- | --- | --- |
| a save | 9 through TLS, 5 hashed and 5 written, each times 85 kB | 8 for the copies, 2 to the leader, and a share of a group's 16 | 5 and a share of 5; 2 | 1, 3 |
| a close | 50 kB of frozen state | 18 | 5; 1 | 1, 2 |
| a publish | a schedule of a few MB as a save, and every summary read, hashed and decoded once | 8, 8 for the check, and 18 | 10; 2 | 1, 3 |
| a delivery | a few kB | a share of 10, for the read | none | 1, 2 |
| a report | 200 B | 2, and a share of 16 | a share of 5; 1 | 1, 2 |

On the build machine a small message costs about 20 µs to write and as much to wait for and read, and a sync 220 µs of CPU.
Bytes pass at about 3 GB/s. For one area and cycle that is 0.8 ms for the bytes, two schedulers' fetches included, 0.4 ms to decode twice,
and 1 ms for 24 messages. With 100 groups of five syncs twice over, the roof is about **1.1 CPU s** a cycle. None of it is vector
arithmetic but the hash, which is 2%, so AVX2 changes nothing. From gate to last result the roof is 5.5 far round trips and 11 near
ones, which at 30 and 5 ms is 0.22 s beside the solve and the verification.

The profile had a quarter in creating, naming and syncing files, an eighth in waking threads, and a third in HTTP/2 and the runtime.

| change | CPU s a cycle, storm of 2 s | |
| --- | --- | --- |
| `fc1ba1d` | 9.3 to 12.7 | On the busy build machine, as are the next three |
| Packs, trunks, and writes that wait for a 15 ms beat | 4.9 to 5.9 | Built together, so not timed apart. In the profile, files fell from 27% to 13%, and HTTP/2 from 9% to 5% |
| A beat of 30 ms | 4.4 | With one thread 3.7. With four, the first writer woke Raft before the rest had queued, and split each group |
| One call hands Raft the whole group, every 25 ms | 4.8 | 5.7 at 15 ms. Each further millisecond is added to the last result |
| On a quiet machine: `fc1ba1d`, and the above | 8.9 to 9.7, and 4.9 to 5.3 | |
| An area's own writes wake its poll together | 3.8 to 4.7 | Polls had been six of an area's eleven calls, and most of the rounds of heartbeats |

That is 2.2 times less, and still nearly four times the roof. Wrong guess: that a trunk and packs would give five times. A
wake-up costs about 250 µs here with all that it drags through a cold cache, whatever the work, and the profile is flat again: an eighth
is the virtual machine's first touch of page cache, a sixth futexes and the runtime, and no function of ours reaches 2%.

| not taken | why |
| --- | --- |
| One thread (`alternatives/registry-one-thread.patch`) | 21 to 24% less CPU at the same time to publish for 380 areas. But a replica's 0.7 s a cycle would be 7 s on one core for 3,800, and heartbeats would wait behind a schedule's check |
| Two threads | 9 to 13% less, with half of the same objection |
| Only a majority's copies at once, always | 4.0 against 3.7 s, since repair then fetched the rest |
| No append that only carries the commit | It halves Raft's messages only when groups follow closely, and every read at a follower would wait for the next group. Not built |
| Forwarding a follower's writes in one call | About 7% by the count of messages, for a second wait. Not built |

A close also made a round of heartbeats to read what it had frozen. Its own write now vouches for that read.

**Trunks.** A gRPC call between replicas was three frames, a task at each end and header compression, and could hold
64 MB. Its keep-alive ping also queued behind a large message, so a slow link dropped the connection however long the timeout.
A streaming gRPC call would have kept the last two faults. Frames of our own are 400 lines, and only replicas may use them.

## Packs after all

One file each was chosen above for needing no index. It came to 27 million files a year, and a wiped replica copied 2,000 a second.

| index | why not |
| --- | --- |
| In memory | 1.2 GB for each year, read at every start |
| One for each pack | A digest says nothing of its pack, so a look-up would read 36,000 of them |
| redb | As above. It would also have to live on the simulated disk, whose bits flip |
| A hash table that is changed in place | Each payload dirties a random page, and a crash can tear old entries |
| **Immutable files of hashed buckets, merged in pairs** | No manifest, since each name gives its packs. Any of them can be made again |

Unused uploads are holes. Copying each cycle's accepted ones out would have written everything twice.

| a wiped replica | |
| --- | --- |
| 85 kB payloads, five replicas on one busy machine | 180 to 220 MB/s. Seven tenths of the writer's time was the kernel clearing fresh page cache |
| Written in 1 MB pieces that start for the disk at once and then leave the cache; answers hashed on several threads | 390 MB/s there, and 607 on a quiet one |
| Two million of 3 kB, from four other machines whose links carry 363 MB/s together | 146 MB/s. Each had an equal share, and three of the links were slow |
| Each call to the least busy replica | 228 MB/s |

The simulation, with bad input and seed 1058, found that a flipped bit in a record's head hid the payload from the next start, so the replica
denied ever having had it. A scan now takes either the mark or the offset as the sign of a damaged record.

On a fast disk the one writer was the limit, and nearly half of its time was starting writes and freeing pages. With those on a thread of their own, a copy
went from 580 MB/s to 700 to 910. The plain file that it is held against gained too, so half is still missed. Direct writes would be next.
