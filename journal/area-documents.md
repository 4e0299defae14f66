# An area's inputs as documents

## The problem

Eleven of the twelve worst open bugs had one cause: a name that is overwritten is a lossy channel. [Dating deliveries](deliveries.md) and [reading the folder's evidence](folder-evidence.md) each tried to work out afterwards what had happened, and each bred new bugs. In the last of those, one forecast and two left the same folder, and needed opposite answers.

So each input is now a document with its sender's revision, and the area's inputs are a function of the accepted ones. This entry is about that function, and about who accepts. The choices were made by reasoning and by tests, and none by timing.

## Where verdicts live

Validity depends on history. A network is refused if it has lost the last one's ratings, and a forecast if it doesn't cover the open cycle.

| option | outcome |
| --- | --- |
| Judge everything again at each start | The last good network may have been retired, and the cycle has moved on |
| Verdicts in the area's journal | The first plan. But `state` may be lost or rolled back while `kept` stays, and then refers to retired documents or to none. 0.5.0 needed a hidden `.last-good` file for just this |
| One bit beside each document in `kept` | Chosen. It shares the document's fate, merges between copies by a union, and offline commands can read it |

Refusals are not stored. An unaccepted document is judged again when the model or the cycle changes, which lets a network and its devices come one after the other.

## What a refused document means

A refused `PUT` changes nothing, since its sender is told. A list that is refused in the folder holds the area, as it did before: it may have an outage in it, and nobody may read its answer.

A refused `ties.csv` used to be mended by any next file. That is wrong once a missing row says nothing, so it now holds until each tie that it names has a higher row.

A late list gets 409 and an alarm, but no hold. A retry that was overtaken looks just like a feed that has lost count, and must not stop the area.

## Forecasts

The highest forecast stays a whole file of the model, since archived proofs and their audits refer to its bytes. Lower ones give the rows that it has dropped. They give rows past its end only once the cycle reaches those, and the area then writes one longer file.

A short forecast is still refused, though its rows could be merged. It is the usual sign of a file that was cut.

Nothing orders `devices.csv` against a forecast, and a column's unit depends on both. A backlog is therefore judged in rounds that end together, which gives every earlier forecast the older figures. That guess corrects itself: if the forecast was really for the new figures, the next one's columns don't make up for the change, and it counts as real. The other guess doesn't, and was [a bug](bugs/queued-forecast-takes-later-unit.md).

A feed that has lost count sends forecasts that roll on, so each has a last row that no higher one has. To refuse those would make the inputs depend on the order of arrival, and to answer 200 would hide the fall. So the row counts, and the answer is 409.

## Readings

A numbered meter file may now have only old rows, as a correction or a backlog does. A plain one still may not. It gets the next revision, so a late retry would undo a correction, and only its dates can show that.

A store's reading is ordered by its own date. Before, it was ordered by that date cut back to its arrival, which is a clock. The cut date still says from when outputs count against it.

The gateway's readings were files too, marked by a digest in their header. They are now entries of the journal, so a busy gateway writes no documents. At first they were only there, and an area that lost its `state` while the source was cut off had no summary. So the last ones are also copied to the input folder.

## A slow disk

At first a document was judged only once it was synced. With syncs of 4 s, outputs that a new forecast had made wrong then stood for 10.3 s, at 172% of a line's rating. So a second loop, which never writes, reads each document that has had its marker for two of its polls. That one counts at once. Nothing is retired meanwhile, since a power cut could still lose it.

## A busy feed

A verification first looks at the folder, so that a document from a moment ago counts. That look waited for the inlet, which a busy feed always has in a sync. It now uses the loop that never writes.

One small area got about 37 readings a second through its folder, in three of six cycles. The times run from when a script saw the cycle end until it saw the result, in steps of 0.05 s. The build was unoptimised, and the machine was shared, so they show only the direction.

| look | no feed | busy feed |
| --- | --- | --- |
| Through the inlet | 0.21, 0.01, 0.00 s | 0.29, 0.14, 0.13 s |
| Read-only | 0.06, 0.01, 0.01 s | 0.06, 0.06, 0.06 s |

Each reading took about 7 ms of processor time, and `kept` held at most 15 files when it was counted.

## A backlog

A model tester put 400 invalid meter files and 400 invalid lists in the folder, and the area answered none within 60 s of processor time. Each answer held a hearing of its own, and each hearing sought the highest accepted revision afresh for every document. An answer now uses the last hearing unless more is kept, and a hearing remembers what stands. The same 800 take 2.4 s in an unoptimised build, and 3,000 valid ones take 19.5 s.
