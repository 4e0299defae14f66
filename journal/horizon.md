# Moving old history to object stores

## The problem

Every replica and backup held all history: 3.2 to 5 TB a year for 380 areas. By extrapolation, after two years a replaced disk took 4 to 14 hours, and a backup with nothing new
100 minutes. The daily scrub took a day for each year, and began again at each restart. [The figures](../docs/figures/registry.md#ten-years) are of the result.

Of each table below, only the chosen row was built.

## What the horizon is

| option | why not, or why |
| --- | --- |
| A cycle's number | A late result makes a new page of old cycles, which would count as moved |
| A count of pages for each shelf | One lost payload would stop its shelf for good |
| Upload each replica's packs | They differ between replicas, and hold uploads that were never accepted |
| **The pages beneath which all has moved** | A few hundred digests. Every walk already goes from the top, and any page can stay behind |

## Finding a digest

`Fetch` gives only a digest, and ten years have 270 million.

| option | why not, or why |
| --- | --- |
| An index on each replica | About 2 GB, which catch-up and backups would have to carry |
| A cycle in the call | Not the same call |
| Sorted runs in the store | About 20 reads for a look-up, and merges of gigabytes |
| **A buffered tree in the store** | Five reads, and one digest in the ledger. What is read together was moved together, so a cached manifest spares most look-ups |

A schedule's ID is found by three bytes a cycle in the snapshot, which works with no store too. Cycles that an earlier release ended have none, and are scanned, at about 35 pages a year.

## Freeing the space

Mark and sweep would delete whatever one mistake left unmarked. A replica instead removes what a manifest lists, having read that from its own stores. Most replicas must also see a move
before it is logged, since the likeliest mistake is a folder that each machine has to itself.

## What went wrong

- **An area stalled on a dead store.** It owed results from behind the horizon, and waited for the first schedule. Hiding those cycles while the stores are unwell left a gap of 10 s, which
  a scenario hit. The area now gives way to a new cycle too.
- **A replica freed nothing,** in the upgrade test, and mostly with the slower S3 store. Wrong guesses: a stuck request, and a race with a search. Its pages differed from the leader's, because the
  test's files were made with small pages. Real replicas agree, but that had never mattered so much. A replica now spares whatever its own pages name, and any page may be read from the stores.
- **A backlog cost followers 300 MB and 44% of a core.** With ten years due at once, each move had them read every page that was still due. A backlog now moves a week at a time.
- **Random seeds didn't catch a move that was never read back** within a minute, since the store's marker was dropped too. A set scenario does.

## Areas' archives

Files of pages grow and are patched, so each page is an object of its own, by its hash. A calm cycle then sends one or two. There is no audit, and one store is enough: it is the operator's own choice whether anything is pruned.
