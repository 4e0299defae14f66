# Ties after a restore

A restore loses every switch since the backup, and only the neighbour that reported one has it on file.
[The other believed the old feeder](bugs/restored-tie-misleads-neighbour.md), and loaded its line to 125%.

## What was chosen

Every loss of the log begins a new era. The leader puts `DoubtTies` before an era's first write. An area's next summary or verified result
confirms its ties, since it reports its switches before either. The first neighbour to confirm sees the tie as disputed until the second has.

| option, weighed on paper | why not |
| --- | --- |
| A step in the manual | An override loses switches too, and an area can't tell whether its neighbour has started |
| Dispute every tie outright | Each would need an administrator, though both areas know its state |
| A new call to confirm | It is quicker by the time of a summary, but areas of 0.4.0 and API clients would hold their neighbours for good |
| `restore` adds the entry | It would have the same place in the log as another entry of the abandoned history |
| Each replica notices the new era as it applies the log | Old logs with a restore in them would replay differently |

The leader finds the last write's era in its log, so no snapshot is taken between a new era's election and its first write.

## What failed

At first the doubt made every tied area's summary stale. Three of the simulation's scenarios failed, two on promise 3. So summaries stand, and the wait for a result keeps the outputs safe.
A refused result also showed the dispute at once, so the first of two areas that started together could not have passed. It now tries for 30 s.

## Schedules that had passed

The wait for a result [didn't cover them](bugs/restored-area-resumes-on-old-tie.md). Now a finding stops the outputs, but not the summary that confirms a tie.

| option, weighed on paper | why, or why not |
| --- | --- |
| Show the tie as disputed at once | Neither neighbour could make the summary that confirms it |
| Only a start waits, before it resumes a schedule | A running area [turns back too](bugs/override-turns-running-area-back.md) |
| Every area holds on the finding | An override that lost nothing would cost running neighbours their outputs until the next gate |
| An area holds unless it has run on with unchanged ties | Built. One that never heard of the lost switch is told by a leap of its revision, once the neighbour is found silent or [has no summary](bugs/override-keeps-outputs-past-waiting-standby.md) |

## A trap

When a summary is refused, both neighbours' revisions of their ties rise, so that the other offers one too. Areas took a fall of that revision
as the sign of a restore, and a rise by one could hide the loss of one switch. So it leaps by 2^20, and a leap is a sign too.

## Cost

A new era that lost nothing doubts the ties too. Running neighbours confirm them with their next results, at no cost. One that needs a new summary before then has no outputs until the other has proved one.
