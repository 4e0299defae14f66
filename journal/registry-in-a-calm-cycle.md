# What a calm cycle costs the registry

## The problem

Five replicas use about 8 core-seconds in a calm cycle of 380 areas. With 3,800 areas on many machines, a calm cycle's submits took 1.0 s at the median and 4.5 s at most, so the registry now sets that gate. **Neither has been lowered.**

## What was found

`perf`, with call graphs, on five replicas through calm cycles of 380 small areas. Four overloaded cores stretched each cycle to 40 s, so what goes by the clock is overstated.

| where | share |
| --- | --- |
| The kernel, of which a third is switching threads | 33% |
| Clients' connections: HTTP/2 and TLS, with their system calls | 25% |
| Answering their calls | 11% |
| The threads for the disk | 9% |
| Raft's core | 5% |

The rows overlap. No function of the registry's own has 4%.

Patches cut a replica's traffic to a thirtieth, and [its CPU](../docs/figures/registry.md#publishing) for a calm cycle's summaries only from 5.9 to 5.0 s, with a new connection for each. Every replica still reads the base, applies the patch, hashes the result and syncs it whole.
For a nation that is 750 MB a cycle on each disk, which would take 2.5 s at 300 MB/s. That probably explains the submits, but it was not traced there.

## What could lower it

None was built.

| design | expected |
| --- | --- |
| Sync the patch, acknowledge, and write the whole later | The gate would wait for 1% of the bytes. But a saved summary would for a while rest on its base, which repair, backups and the count of copies must then know |
| Only a majority applies it at once | Two fifths less before the gate. The others would fetch it whole, unless repair learnt of patches |
| Store summaries compressed | 40% fewer bytes, for more CPU |
