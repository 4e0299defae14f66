# One set of inputs for both schedulers

Receipts and dates have since given way to [numbered documents](documents.md).

## The problem

Each scheduler read only its own folder. A model tester gave an outage to the active one and killed it, and the standby put 50 MW on the line that was out,
with `/health` passing. Nothing said afterwards which grid a schedule had been made for.

## Where the inputs live

| option | why not, or why |
| --- | --- |
| Compare digests in the heartbeat, and raise an alarm | The dead scheduler still takes the outage with it |
| Copy files from one scheduler to the other | Needs both alive at once, and gives an auditor nothing |
| The registry holds them, and each scheduler writes them into its folder | Races with the sender. The folder may also be shared, or read-only |
| **The registry holds them, and a folder is only a letterbox** | Chosen. Each file is its own payload, so a small one doesn't store a large one again |

A scheduler judges its folder's new files together with the registry's others, and saves them by compare-and-set. It solves only from a version that it has read back.

## Which file is newer

This was the hard part. A folder is state, not a stream of deliveries, and an old one looks like news.

| rule | fails when |
| --- | --- |
| Whatever differs from the registry | Two folders differ. They overwrite each other for ever |
| Whatever changed since this scheduler last looked | It was paused or cut off, and the other has had a later one |
| The later time of modification | A file was prepared yesterday, or a folder was copied without its dates |
| Never a content that the registry has had | The last outage ends, and the empty list comes back |
| **The later arrival, unless it may be an old copy** | Chosen |

Arrival is the inode's change time, held between two looks at the folder, and moved to the replicas' clock. A delivery is also dated after whatever its scheduler had
read before it came, so no wrong clock reorders deliveries that were made in touch. Receipts keep these dates over a restart. They have no "done" mark, so a registry that
is restored from a backup gets the newest files again.

Some cases can't be decided. A list that goes back to last week's while its scheduler is down has the same bytes and dates as a careless restore. There the registry's file stays,
and `/health` fails until someone delivers again. `deliveries/receipt.rs` has the table, and a seeded test plays 2,000 histories of cuts, restores and new machines against it.

**A wrong guess.** The first version dated a file after all that was known when it was *noticed*. A scheduler that woke from a short pause could read the registry first, and so
put its old file after the other's newer one. Only what was known when the file *came* may count.

## Input that was dropped with a log line

| what | now |
| --- | --- |
| `interfaces.csv` loses an enrolled area | Refused, so the area keeps its bus. An empty list is taken, with every alarm below: older scripts showed that a sender who uses `PUT` has no other way to renumber buses |
| An area is enrolled before it is listed | On fallback, and its exchange is reported as unserved. Publishing nothing would let one enrolment stop 380 areas, and no bus can be guessed |
| A listed area is not enrolled | An alarm, since its load is in no flow |
| A new case loses ratings or voltage limits | Refused. A case that never had most of them has a lasting alarm, as several of MATPOWER's own would otherwise be unusable |
| A new case moves an outage's row | Refused. Following the element was rejected: a sender who delivers the renumbered list first would have it moved twice |
| Outages wait at a cut-off scheduler while the other gets a new case | They are read against the case of their own date too, and refused if a row has moved |
| The grid can't keep an area's supply voltage | If so in the first period, the area is on fallback. At first there was only the voltage alarm, and an area passed with its transformer at 102% |
| An unusable summary's cause, a failed solve, a short forecast, unwritten outputs, no replica, no time | Alarms |

Alarms travel on the heartbeat and stay out of the log. They end with their scheduler, and one that flaps costs no entries.

## Four more lists

`units.csv`, `meter.csv` and `contingencies.csv` name rows as `outages.csv` does, so one check serves all four. Trusting any list that changes together with a case was rejected: a meter changes every cycle, and would release a refused case.
Every branch's outage is a row, `*,branch,*`, and not a config key, which two schedulers could have set differently and no schedule would name.

Of 229 ways to save the four files, four were misread, all alike: a contingency's name that was spelt in two ways split a double outage in two. Names that differ only in letter case, spaces or hyphens are now refused. Any other difference still makes two names.
