# Files that are written in place

## The problem

A list that is cut between rows has the same bytes as a finished shorter one. 0.3.0 believed it after 0.1 s, so a writer that paused or died
lifted outages, closed breakers and dropped fixed plants. We had called that unfixable, since we only asked how long to wait.

## What to believe

| option | why not, or why |
| --- | --- |
| Wait longer | A writer that has died outlasts any wait |
| Refuse every file that is written in place, or ask for an end mark | Refuses a meter that appends, which the manual allows |
| Refuse only a strict beginning of the last file | Misses an export that changed one row, or their order, before it was cut. Kept for files that are not lists |
| Accept a shorter list that still ends with the old last row | Spares most hand edits, but is wrong for one cut in n of an unordered export |
| **In place, a list may gain and change rows, but lose none** | Chosen. A cut then leaves nothing out that was known |

Refusing such a list outright would hold back its new outages, which 0.3.0 applied. So its rows are joined to the lost ones, and it is reported as refused.

The first version also refused every last line with no end. That lost a tie's switch, which nobody sends again, and an older test showed it. Now only a line that stops in a number
is refused, and never in `ties.csv`. The others wait 2 s, as before.

## Telling that a file was written in place

| sign | covers |
| --- | --- |
| The same inode with other bytes | Truncating and appending |
| It was made before the file in force was written | The same, over a restart, with no new stored format |
| The kernel refuses a read lease | A new file whose writer still has it open. Only on a local disk, and for the file's owner |
| inotify heard a write under that name, and no rename after it | A new file whose writer has died, however fast. Only on a local disk, while the process runs, and within the user's limit on listeners |
| It is newer than its folder | Most of the rest. It was dropped at first, since `mv` and then `touch` looks the same |

A change time that differs from the time of modification shows a rename, or a sender that set the date as `cp -p` and `rsync` do last. That counts as finished.

## What is left

A cut that leaves out only rows that nobody has seen yet is the same as a delivery that comes later. A writer that removes the file, makes a new one and dies
between rows leaves no sign if nothing listens and the folder's date is no older: while the process is down, or on another machine.
