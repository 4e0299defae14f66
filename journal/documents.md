# Numbered documents: the store and the ways in

## The problem

An input used to be a file under a fixed name. A name that is overwritten is a lossy channel, and two receivers have no order. [Two rounds](folder-evidence.md) of working out afterwards what had happened to a folder used inotify, fanotify, hard links, marks, receipts and spans of time. Each bred new bugs, and eleven of the twelve worst open ones had this cause.

So the interface changed. A document is immutable and has its sender's revision. This entry covers `crates/documents` and the schedulers.

## The store

| question | options | choice |
| --- | --- | --- |
| The layout | One log. Plain names with an index. A file for each document, with its arrival and digest in its name | The last. Each can be checked alone and read with `cat`, and a backup that is unpacked over the folder only adds documents |
| Where verdicts live | In the role's journal, or in `kept` | In `kept`. They then outlast `state`, reach the other copy with the inventory, and offline commands see them. Only "accepted" is stored, so verdicts merge like the documents do |
| Bounding names and digests | A floor for each file, below which all is refused. Or the last 4,096 that were retired | No floor. It would turn away a switch that a cut-off copy took long ago. A forgotten document that returns is judged, retired and remembered afresh, so two copies still stop trading after one round |

A standby retires a document only once it holds all that the active copy does. Otherwise it could drop one that had got 200 while its replacement was on one disk.

After 20,448 retired readings the store held one file, which stayed under 1.25 MB throughout (`the_store_stays_bounded_and_remembers_the_highest`).

## The folder

It is polled by path every 100 ms. A document stays where its sender put it until it is kept and answered, so a crash at any call only makes it a retry. The tests cut the power at each of the first 70 calls.
Claiming it first by a rename was considered. That costs one more sync, and doesn't stop a sender who rewrites a name under its old marker.

The marker is removed before the document. A marker that outlived its document would vouch for the next, half-written file of that name. So would one that a copying tool sends first, which is therefore void once it has been seen alone.

File dates order nothing, but they still give ages. Otherwise a forecast that waited through a stop of six hours would count as fresh. The date is held between the last look and now.

Two first guesses were wrong. A document that couldn't be read was answered 422 and lost its marker, though the cause may be a second without file descriptors. And a 422 was final, though a case whose list comes one poll later is accepted after all.

## Plain names

A feed that can't number its files may `PUT` plain names for years, so its receiver numbers them by amendments. "The next amendment" alone is wrong when there are two receivers. A cut-off copy that gave three numbers would outrank its successor's later, first one.

- An area's copy numbers from its incarnation times 10⁹. A successor's files are then above all that its predecessor gave out of touch.
- Schedulers have no such order. Both number from the same range, after reading the registry. One that learns of another's delivery gives up the files that it numbered itself and that still wait, with 409 and an alarm.
  Relying on the registry to refuse the collision wasn't enough: the second of two waiting files has a higher number than the other scheduler's.

This has a cost. When both schedulers are out of touch and each gets a plain file, the first to return wins, and the other raises an alarm. Until 0.5.0 their clocks decided that, rightly when they were right. Numbered files have no such doubt.

`flexgate deliver` goes through the folder, since `listen` is off by default. It leaves one hidden request, which either it or the process takes by a rename. A plain name with a marker would have been simpler, but is the same lossy channel.

## The first start

Moving plain files into `kept` at once would leave a newcomer with a typo and no file to mend. They move only when they make a valid set.

A scheduler's plain files go to the registry first, and become revision 0 only when it has them. Any that differs from the registry's stays in the folder as a refused file, which gives a lasting alarm with no state of its own.
At an upgrade, 0.5.0's receipts are read once. They tell a file that the other scheduler has replaced, which is normal, from one that never reached the registry.

## Schedulers

Waiting documents are judged in the order of their revisions, since a new case may fit only after a list has been emptied.
The first version also sent each one to the registry, so that every 200 named a version there. `busy-feed-starves-solve` showed that to be wrong: at ten files a second and 30 ms from the replicas, the backlog grew until the cycle was skipped.
Now one delivery has the highest that fit. Only a forecast whose rows the next one drops is sent as well, since the registry's history supplies those rows.

Three uses of time remain, all by the replicas' clocks once those are known. A list that waited is refused if a case that came later moves its rows. And a restored registry gives out amendments again, so between two such amendments of one number the earlier rule finds what it has lost. A revision that its sender chose needs no date ([restore-invents-amendment](bugs/restore-invents-amendment.md)).
Lastly, a document that the registry never had gets 200 if it came before the one that replaced it, and otherwise 409. That changes no input.

### Their seeded histories

`crates/scheduler/src/deliveries/histories` runs two schedulers' shipping deliveries, on real folders, against the real ledger behind a link that delays and loses messages. The clock is paused, so a history of 60 steps takes a fraction of a second.
It sends 18 documents of three files, some invalid, by `PUT` and by the folder, late and twice. Meanwhile schedulers stop, are cut off, start on wrong clocks and go back to backups, and the registry is restored.
Each 200 must be true when it is given. After the faults, nothing that was taken may be lost, with no retry. No version may have bytes that weren't sent under that revision. Once all have been sent, each file's highest valid one must stand at both.

Its first draft also demanded that no invalid document gets 200, and failed. That asks for more than the manual does: one that a higher revision replaced while it waited is never judged. The demand was dropped, and it is still checked that none ever stands.
It leaves out plain names, an administrator's deliveries, lists that depend on a new case, power cuts and Raft. A seed fixes the faults, but not the order of the two schedulers' disk calls.

## Not done

- A late forecast at a scheduler got 409 even if it had a row that the higher one dropped. It now adds its rows ([late-forecast-adds-no-rows](bugs/late-forecast-adds-no-rows.md)).
- The cost of polling was not measured on a machine with hundreds of areas.
