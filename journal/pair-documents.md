# Two copies on numbered documents

## The problem

Two copies had to agree on which of two files of one name was the newer. [Dates](standby-inputs.md) and then [a log of deliveries](deliveries.md) worked that out afterwards,
and each left cases in which a restore and a delivery leave the same bytes with the same dates: [one dropped a list](bugs/restored-standby-drops-old-dated-list.md) and loaded a line to 124%, and [its mirror image](bugs/slow-restore-holds-successor.md) held a successor for nothing.
[Numbered documents](area-documents.md) give the order with the file. What is left for a pair is to copy them, to say when one is safe, and to let a claimant know what it lacks.

## The decision

**The exchange is the same in every role.** A copy sends the list of what it holds, the other answers with what it wants, and a second call brings that. Documents and their verdicts only accumulate, so any call may be lost, late or repeated.
The active copy does this before each update of its journal that has news, and every 5 s. Any other copy does it when it has something to give. So a document reaches a copy that runs on unconfirmed while the registry is down.

**200 is checked afresh.** The active copy asks the standby whether it has synced the document and its verdict, and then has the registry take a new note, for a retry too.
Only the active incarnation can write one, so the answer also shows that no other copy had claimed the area. A standby passes its sender's document on, and gives it the active copy's answer.

**The note cites documents, and not periods.** Each citation has a file, a revision, a forecast's span and a digest that is salted with the network's. One is dropped only once higher ones cover all of its periods that have yet to end.
A copy holds only in the periods for which it lacks a cited row. A citation takes about 70 bytes, so the limit of 64 KiB is some 900 forecasts that each still have a row of their own. Past that, senders get 202.

| option | why not, or why |
| --- | --- |
| The active copy pushes, and pulls in the reply | A document at the standby would wait for the next update, and for ever while the registry is down |
| Verdicts in the active copy's journal | The journal shares the fate of `state`, and the documents that of the folder. A restore of one would leave verdicts with no documents, or documents to be judged again in another cycle |
| Only the active copy's verdicts count | A copy that was cut off has given verdicts too, and roles swap. Only a union ends the same at both |
| Trust the standby's last word for a retry | It may have been wiped since. The model allows that as the one lost disk, but one more call makes 200 mean what it says |
| A random salt in the journal | A wiped copy would lack it. The network is what every working copy has and the registry doesn't |

## Revision 0 is not a sender's number

Different bytes under one revision are a dispute, which counts as an invalid file. For revision 0 that would have stopped most upgrades: a standby's folder is often a reading or a list behind, and a list that was left over in it would have been passed on and used.
So the first files that the note cites stand, and otherwise the active copy's. The note of 0.5.0 has the same digests, and is read as revision 0. It decides even if the stale copy claims the area first.
A list that gives way may have been a delivery that only the standby got. It is kept in `kept/replaced`, with an alarm until it is removed or a higher revision comes. To hold instead would have brought back the needless hold after every restore.

A copy alone is not bound by revision 0, so an operator can still empty a folder, fill it and start again.

## How it is checked

`pair/model/inputs.rs` explores three revisions of a rolling forecast, with every order of deliveries, claims, notes and two restores. Each of its seven rules is needed.
`simulate --documents` runs the shipping stations, inlets and registry. Senders use both ways in, late and repeatedly, with invalid documents, lists that only one model allows, and reused revisions.
Machines are killed, paused, cut off, rolled back and wiped, disks fill up and rot, clocks jump, and the registry is restored. Every second it holds each 200 against both disks, the note and the active copy.
It catches four planted breaches. It replaces the seeded histories of one list, which ran no link and no registry.
CI runs 16 seeds, of about 5 s of a core each. Some 500 were run once, which found the first two mistakes below. Most other failures were the checker's own, after two disks or a lone copy's only one had been damaged.

## What went wrong on the way

- An invalid forecast got 200, in 1 seed of 160. It came just after a claim, before the copy judged anything, and was retired while its answer waited. A retired document was taken to be as safe as those that replaced it. The answer now waits for its own verdict.
- A charge reading that came while the clock was slow was ranked as being in the future, and stayed below an older one after the clock was set right. Only the comparison of the two copies showed that.
- A copy whose newest forecast has rotted still tells the other that the older ones are spent. Keeping those was tried, and only made the copies differ: they are outdated either way, and the note holds both.
- The active copy saved the standby's verdicts before it sent its journal. With its disk hung, the standby fell behind and could never take over. The simulation missed that, and `hung-disk-keeps-area.py` found it.
- A handover could begin in the 100 ms before the folder was next polled, and then waited for a summary that the new input had made impossible. It now has the copy look first.
- A waiting copy that was restored to before its first start found its plain files refused, once it had followed the other: that one had long retired revision 0. They are now kept, and give way as any first files do.
- A document whose bytes had rotted came back from the other copy, and counted as accepted in memory but not on disk. The index had been written afresh without it.
- The first draft cleared the fault for a full disk whenever a call carried no document, so the copy would never have given way. It also let that fault stop the journal's updates, which giving way waits for.
- The simulation's first checker took an older revision with the same bytes for a loss. The area is right to use it: a folder that is filled again with the same files has what was noted.

## What is left

- If the registry and one disk both go back to backups while the other copy is down, nothing knows of the newer documents.
- Readings and switches are not in the note, so a successor on an old disk doesn't know that it lacks one. It takes all the time since its last reading for a gap, and the registry has the switches.
- Once another network has come, a citation that the old one salted is compared by its revision alone. A dispute then shows only when the copies meet.
