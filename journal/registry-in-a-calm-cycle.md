# What a calm cycle costs the registry

## The problem

With 3,800 areas on many machines, a calm cycle's submits took 1.0 to 1.2 s at the median and 3.7 to 4.5 s at worst, and results 0.7 s. So the registry set that gate. **The changes here end two ways in which load fed itself, but no gain in time was shown, and none has run on many machines.**

## The roofline

For 3,800 summaries of 200 kB, on each of five replicas with four cores:

| work | how it was counted | time |
| --- | --- | --- |
| Writing them whole | 760 MB. Three followers' disks were busy for 0.54 to 0.68 s in the whole cycle | 0.7 s |
| Reading each base, applying the patch, two hashes and the copy to the kernel | 0.2 ms each, by the profile below: a quarter of the 0.7 ms that a replica spends on a patch | 0.2 s |
| Decoding and checking a fifth of them | 0.5 ms each, by the same | 0.1 s |
| 3,800 results | 0.6 CPU-s for 760 on all five | 0.2 s, and two round trips |

The two kinds of work overlap. So the roof is the disk's 0.7 s, and the replicas worked on the patches for about 6 s, in which the areas were also making them.

## What was found

**On many machines** we had guessed that the disks set the time, at 300 MB/s. They were 8 to 18% busy on the followers. Those used 52 to 68% of their cores, and waiting clients alone take 30% there, with the tunnels.
The leader lost 54% of its time to other virtual machines, and every write waits for it. Which of its queues the patches stood in was not traced.

**On one machine,** `fan_in --areas 760 calm --apart` gives five replicas four cores, which is a nation's load for each core. The first run's patches waited 1.1 s at the median. `perf`, with call graphs:

| where | share |
| --- | --- |
| Clients' connections: HTTP/2 and TLS, with their system calls | 21% |
| Decoding a summary, to check it | 13% |
| Writing and syncing packs | 10% |
| Applying patches | 7% |
| Reading bases, and hashing them | 5% |
| Switching threads | 5% |
| Page faults | 4% |

No one part is worth more than an eighth. A waiting call also pings its replica, so waiting adds load. With all 3,800 areas on those four cores, a cycle took 55 s, and most of the profile was such calls.

The benchmark showed two faults:

- **A busy replica had patches sent again whole:** 14% of them, and 19% with 3,800 areas. It allowed its disk 100 ms for the base, and that counted the queue for reads and the wait for a core.
- **Patches were unpacked as they came,** and then waited for their turns at their full size. The budget counted only their own 2 kB.

## The changes

Three runs each, in turn, on four cores of a machine with a load of 60. The first two ranges overlap, so no gain in time is shown.

| 760 areas | the patches take, s | replicas' CPU for them, s | sent again whole | a replica's peak, MB |
| --- | --- | --- | --- | --- |
| before | 0.88, 1.06, 1.25 | 2.5, 2.8, 3.5 | 3, 1, 0 | 174, 172, 174 |
| a patch takes its turn before it is unpacked | 1.11, 1.30, 1.13 | 3.1, 2.8, 3.1 | 43, 7, 10 | 163, 166, 174 |
| and only a disk that ends no read counts as stalled | 0.87, 1.01, 0.87 | 2.5, 2.9, 2.7 | 0, 0, 0 | 170, 169, 161 |

The turn alone made more go whole, so the two belong together. A first version of the second still sent 61 whole in one run: it took a replica that had no core for 100 ms, and so had begun no read, for a stalled disk.

Reading the log's writer showed one more thing, for storms. Every area notes its new input in the registry, and each note began a group of its own, with five syncs.
They are now grouped like withdrawals, for up to 25 ms more before a document's answer. With `fan_in --kilobytes 20 cycles --count 2 --storm-s 1`, the replicas' CPU for a cycle fell from 2.81, 3.04 and 2.96 s to 2.39, 2.41 and 2.32.

## Ten thousand clients

`fan_in --areas 9978 --replicas 1 calm` puts 10,000 clients on one replica, which had about one core beside them. We set the bound beforehand from the figures: 87 kB a client, the budget of 1 GiB and 64 MB of patches, or 2.0 GB.

| | peak, GB |
| --- | --- |
| All connected, and polling | 0.92 |
| After 1.5 GB of summaries | 1.00 |
| All waiting for the schedule too | **2.09**, level for the last half minute |

**That misses the bound, and the schedule was never published.** We ended the run after three minutes. Each waiting client pings up to every 0.6 s, which with the heartbeats is up to 20,000 calls a second.
The replica couldn't answer so many, so calls piled up, and the publication's own steps queued among them. The growth is probably those calls, of which each identity may have 16 outside the budget. No heap profile was taken.
Five replicas of four cores would have twenty times the cores for the same calls.

## What stands in the way

The cost is spread over calls, and most calls carry no work. None of these was built.

| design | expected |
| --- | --- |
| One connection and one heartbeat for all the areas of a machine | Most of the 30% that an idle fleet takes. It changes the protocol, and whose certificate vouches for an area |
| A waiting call hears from its replica, in place of pinging it | Two or three calls fewer for each write that waits a second. It changes how a client finds a replica silent |
| Sync the patch, acknowledge, and write the whole later | A fifth of the CPU, and the disk's 0.7 s. But a saved summary would for a while rest on its base, which repair, backups and the count of copies must then know |
| Only a majority applies it at once | Two fifths of that. The others would fetch it whole, unless repair learnt of patches |
| Store summaries compressed | 40% fewer bytes, for more CPU, which is what is short |
