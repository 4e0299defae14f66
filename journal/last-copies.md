# Never deleting a last copy

Model testers lost history in six ways with one cause: a marker, a receipt or a failed search stood for another copy.
Now a replica, a backup and an area each delete only what a `Verified` names, and only reading the other copy by digest makes one.
No option was timed.

| problem | chosen | rejected |
| --- | --- | --- |
| When a store is whole | After a round of the audit that began after the last damage. The log hears of damage before it is mended | Only checking the previous marker, which misses damage that spares the markers |
| Whether a replica continues a backup that its horizon has passed | Reading the moved page from the stores | Terms, which a rollback uses again. A hash for each cycle, which says nothing of the open one. Always setting the log aside, which ends all pruning |
| How `back-up` finds the stores | The replica notes them in its state folder | A flag, without which every existing job's backup would grow |
| What a gate reads of the past | The state keeps those records, and replicas their payloads | A time limit, which lifts the ramps. Holding the horizon back, which can't help with what has moved |
| A pruned proof that the other copy still has | The archive notes its digest | Copying its date, which would bring it back at every comparison |
| A store that was copied by hand, with its markers | Each new leader compares its stores' names with a list in the stores | The name in each marker, which 0.4.0 would refuse. A check by each replica as it starts, since a leader with the old config would do the audit |
| When a backup's log may be replaced | Once all that has moved since is read from some store | Only keeping the payloads, which was our first answer: no log restored them. Having `restore` copy them, since their pages were sealed after the backup |
| Which of a pair's proofs has a cycle's name | The one that the schedule names | The active copy's, which was our first answer: that copy may have missed a `force-join` |
