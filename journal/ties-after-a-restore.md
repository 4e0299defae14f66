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

## A trap

Areas took a fall of the ties' revision as the sign of a restore. Raising it by one for the doubt would hide the loss of exactly one switch.
So it leaps by 2^20, and a leap is a sign too. An area of 0.4.0 sees no sign in that, and must be restarted after a loss, as the manual says.

## Cost

An override that lost nothing doubts the ties too. Each tied area then proves a new summary, and the quicker of two neighbours has no outputs until the slower is done.
