# Which cluster a replica is of

## The problem

A starting replica asked everyone at once, took in the boots of the first to answer, and worked out within one round both which history was its own and whether it could join.
Sixteen bugs' names mention a trial or a rehearsal, and each fix had added a sign to that round. Four bugs were open, and the manual listed 19 cases.
A design review proposed a random ID, minted by `form`, `restore` and `force-join`, with a note of what it replaces.

## What was built

The two questions are now apart. A **census** exchanges no boots, and settles the cluster. The round then hears that cluster alone, and is otherwise the rule that the model checks.
`form` draws the identity, and the log, the landmark and every call carry it. `restore --rehearsal` makes another.

| went | because |
| --- | --- |
| Names in answers, rival claims, two of five doubts, and their exception for overrides | A round has one cluster |
| Telling clusters apart by whether their members overlap | The same |
| Taking the cluster of the first boots heard, and asking the others on the side | No boots are taken before the census |
| Four ways for an empty replica to trust a log, one of them a log that didn't name it | It enters only a cluster that has it as a member, by its landmark or its config |

**The code did not shrink.** The round and recovery lost about 160 lines, and the census and identity took about 470, with giving way, which is new.
An empty machine has nothing to pin, so something must still read its config. Kafka and TigerBeetle avoid that by having the administrator give the ID to each new disk.
Here a replica on an empty disk must rejoin with no order, as it did in 0.3.0.

## Options

| option | outcome |
| --- | --- |
| A restore mints an ID that replicas refuse across | On paper only. A rehearsal and a real restore run the same command on the same backup, so both notes would say that they replace the live cluster. Only a majority tells them apart, which is the rule for eras. That rule would stay for 0.3.0's disks too. And two restored disks beside a sound one now lose nothing, where a wall would drop the sound one |
| An override mints one | On paper only. Several replicas are overridden apart, and others may be running. They must agree on one ID, which takes an election, and the winner's era is just that |
| So a restore or an override mints an era, within the identity, and the user says if it is a rehearsal | Chosen. A rehearsal without the flag is as safe as before, and no safer |
| A replica never leaves the cluster that its landmark names | Rejected. A trial's landmark would then hold up a start, which was one of the bugs |
| A log never gives way | Rejected. A disk of an earlier forming at the same addresses caught up by itself in 0.3.0. It now keeps its old log too |

**A random ID was once rejected** because an order to form can be repeated at another replica. Two are then drawn. Neither has a history, so the lesser gives way.

## What failed

- A replica whose disk had failed took no census, so it answered no one and held up a start of all. A scenario caught that.
- An empty replica that is unsure of the only cluster that it hears must still answer it, or a stale config would hold up a start of all. This was found by reading.
- Raft's first report of its members is blank, and replaced what the census had found. A removed replica's word got through in that moment.
- At an upgrade, an empty replica took a sleeper's unnamed log for a second cluster, and the rest waited for it. This was found by reading.
- With a replica cut off, each try waited out two timeouts where it had one. An override of two replicas then sometimes outlasted its 10 s, as `wrong-clock-start-skips-cycles.py --cut --fast` showed. An override now uses the census just taken.
- **Wrong guess:** that an identity would end all four bugs. It ends one. The census ends another, giving way a third, and the clock's has nothing to do with it.

## The price

Each start takes one more round trip. A spare copies nothing until it is added. An empty replica that two clusters claim answers neither, where it answered whichever spoke first.
Nor does an unnamed one answer a cluster whose best log is a stranger's. A start of all then waits for an override, or until a trial's disk is emptied, as the log says ([why it must](bugs/override-turns-empty-replica-away.md)).
