# Which copy has the newer inputs

[The delivery log](deliveries.md) replaced these dates, and [numbered documents](pair-documents.md) have replaced that. The witness and the boot's ID remain.

## The problem

[The standby](standby.md) treated a takeover as a restart, which is safe for the stores on a disk of any age. It is not safe for the inputs. Three bugs were left after the first fixes,
and each was a guess about which of two files was newer:

| bug | the guess |
| --- | --- |
| [old-disk-stays-active](bugs/old-disk-stays-active.md) | After 11 s with no answer from the other copy, a restored one took its own inputs for the newest |
| [standby-input-gives-way](bugs/standby-input-gives-way.md) | A removal had no date, so the standby's start stood in for one |
| [lost-files-cost-standby-readings](bugs/lost-files-cost-standby-readings.md) | A file that the active copy lacked was taken as removed |

## The decision

Each copy dates the last change of each file once, in the registry's time, and keeps that in its journal. A list's removal is a change. A loss has no date, and nor has a file that may be dated by its copying.
Of two changes the later stands. The active copy has the registry keep the date and a digest of each file but the readings and `ties.csv`. A copy whose file differs and is older has *missed* one.
It then has no outputs or summary, raises an alarm, and gives way as soon as the other copy is fit.

| option | why not, or why |
| --- | --- |
| Wait for the other copy, for ever | A machine that is lost for good would stop its areas, though the standby had every file |
| The registry counts each area's inputs | A standby whose link is down, but which is given every file, could not tell that it had them |
| Version vectors | Deliveries go to both copies, so nearly all are concurrent, and only time orders them |
| The registry keeps the files | The network would leave the operator |
| **Dates and digests in the registry** | Chosen. It costs one log entry of under 400 bytes for each new forecast or list, and only for an area with a standby |

The digests are salted with the network's, since a short list could be guessed from its plain one.

**A missed forecast stops the area too,** though a refused one doesn't. A refused file says nothing, but here a newer forecast is known to exist, and an old one had loaded a line to 111%.

**An image of a whole disk is told by the boot's ID,** which the journal of one of two copies now has. Such a copy then neither resumes without the registry nor uses its token.
That also holds after a plain reboot, which takes longer than a takeover anyway. A hardware ID would have spared that, but a cloned virtual machine can keep it.

`pair/model/inputs.rs` explores three changes of one file, with every order of shipments, losses, claims and restores. Each of its four rules is needed.
Every seed of the simulation with two copies now ends with one of the three bugs' faults.

## What went wrong on the way

- Readings were left out of the journal, to save a sync. A restored one was then dated by its stamp, and after the registry's time had skipped it seemed the newer. An independent checker found that in 3 of 3 rollbacks. All dates are now logged, with no sync.
- A restored copy shipped a refusal from its old journal. The standby then seemed unfit too, and the area stayed stopped, in 1 seed of 24. A refusal now counts only beside the file that stood.
- A file's stamp was taken for its delivery, which [lost a list that had been prepared earlier](bugs/old-dated-delivery-lost-at-takeover.md). To date every change by when it is seen would let a paused copy, or a sender's late retry, outrank a newer file. So a stamp gives way to the time of arrival only if it is before that copy's last change. A retry that comes after the newer file does then outrank it.

## What is left

- A file system that is rolled back in place, with no boot, passes for the original until its area reaches the registry.
- An input that came while the active copy reached neither the registry nor its standby is known to nobody else.
- An old-dated file that is given only to a stopped copy passes for a restored one, and gives way.
- A standby whose journal is lost can't date its files. They give way to the active copy's, and are kept in `state/replaced`.
- Clocks that are within 5 s of the registry's are not corrected. Two deliveries that are nearer than that, to different copies with no link, may be taken in the wrong order.
