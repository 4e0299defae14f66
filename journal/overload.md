# Keeping the gate under floods and thin links

## The problem

A model tester stopped the gate in three ways, with callers that kept within every limit and a healthy majority of replicas.
Limits were for each identity, with no total. Searches ran on Raft's threads. A client stayed with any replica that kept bytes moving.

| case | before, as the tester measured it | after | control, after |
| --- | --- | --- | --- |
| Six areas don't read their replies | Every replica aborts at 2 GB | A peak of 324 MB | 341 MB |
| 32 areas search their history | The gate closes 33 s late, after 14 elections | On time, with no election | The same |
| One follower's link has 10 Mbit/s | The cycle is skipped | Published after 0.5 s | 0.4 s |

These are single runs, on a machine that was busy with other work.

## Memory

One budget has three parts, for uploads, searches and look-ups. With a single pool, an operator's unread history would refuse its own summaries.

Fixed shares would waste most of a replica while one operator has the whole fleet, as in a trial. So we took the dynamic threshold of shared-memory switches
(Choudhury and Hahne): a party may hold a multiple of what is still free. With a multiple of 2, k greedy operators leave 1/(1 + 2k) free.
The same rule, with a multiple of 1, stands between an operator's identities.

**Wrong guess:** that the rule was fair by itself. A switch's queues drain, and unread replies don't. Each operator in turn kept two thirds of what was left, and [eight shut everyone out](bugs/stalled-readers-shut-others-out.md).
A reserve for small reads would have helped only those, and a time limit on replies would cut off a lawful slow link at an idle replica. So memory is recalled only when another caller needs it, from the operator that holds most.
HTTP/2 holds a reply whole, so the replica hangs up. Sending it in slices would spare the connection's other calls, but those are stuck behind it anyway.

An upload's size is read from gRPC's five-byte prefix. Taking the largest size at admission would have allowed only 60 uploads at once for an operator, however small.
A reply's size isn't known until it is made, so a read takes an estimate first, and settles afterwards.

`tower`'s concurrency limit and load shedding have no keys and no weights, and its hedge can't see a connection's bytes. So the code uses tokio's semaphores directly.

## Threads

None of the rejected designs was built.

| design | verdict |
| --- | --- |
| A second runtime for searches | A search may dial another replica, and that connection would then live on the slow runtime |
| A low priority for searches | They take the ledger's lock, so a starved one would hold up Raft |
| A few turns, each held for a whole search | A few searches that wait for a silent object store would stop all the others |
| A thread for each read, which takes a core for each poll | Chosen. The queue for cores is first come, first served, and each operator has as many places in it |

Areas list a cycle or a few on their way to a result. So short lists have a lane of their own, with more at once.

## Hedging

Comparing times doesn't work. On the client's own narrow link, a hedge on a new connection gets half of the link, while 24 fetches share the other half. So it always
ends first, and each move throws away what the others have received. We compare the bytes that the two connections received instead.

The test of that case found an older fault. A call was repeated after 30 s unless a ping had been seen to wait, so a download that needed 40 s took 72 s.
A fetch now goes on while bytes keep coming.

## The deadline

Summaries that haven't come when half of the time has gone are done without. An earlier cut would put areas on fallback that a hurried solve could still have used, and a later one leaves
too little time to prepare the rest. It has a cost: a fetch that would have ended just after that time might once have given a full schedule.

We first thought that the cut was enough. With every replica behind one link of 10 Mbit/s, 40 MB to fetch and 20 s to publish, it gave a schedule in only one run of three, at the last moment.
The solve hadn't even begun: the gate's small calls queued behind summaries on the same connection. So summaries now have a client of their own, and the same case
published after 10.2 s in two runs of two, with all 80 areas on fallback. That client pings every 2 s, or it would miss a change of members between two cycles.

## Growth

A replica had grown from 35 to 61 MB in 384 cycles, since each thread's heap kept what was freed in it, and threads for the disk come and go. It now has one heap for each worker.
Each connection also held a read buffer of 64 kB, which it now has only during a transfer. [The figures](../docs/figures/registry.md#memory) have the soak.

## What is still open

[Turns for uploads, and limping servers](fair-turns.md) came later.

- The budget doesn't cover HTTP/2's receive windows, small calls, or what a read needs beyond its estimate while it runs. A scheduler has only its limit of 512 MiB of unread replies.
- An operator's small summary overtakes its large ones only once it has been let in, and that waits for those already queued.
- The simulation has one thread, so it runs reads in place, and it takes no room for uploads.
