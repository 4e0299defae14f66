# One answer to "what does the other copy lack?"

## The problem

Five places decided that the other copy was complete: the status, the filling of a new standby, the handover, a leaving copy and the command `drain`.
Each checked other things, and none checked pages, waiting files, the config or the standby's disk. Model testers showed ten bugs from that, though no soak ever gave an area two writers.

## The design

- `pair/manifest.rs` lists what a copy holds, by digest: documents with their verdicts, conflicts, files that can't be taken, proofs, the archive and the settings. `gaps_in` is the one test of it, and the copy that may lack something runs it on its own disk.
- `pair/lacks.rs` joins its answers with the shipments that are under way or have failed. `Pair::lack` gives a typed `Lack`, with what is lacking and its remedy. The status, the alarm, the handover and the pool's choice of a new standby differ only in how long they let a thing be on its way.
- A copy that may go sends its own manifest, with its archive, to the copies that stay. Only then are pages read.
- The record and the meter's rows aren't listed. They are sent whole, and a shipment that hasn't been answered is a lack.

## What else was weighed

None of these was built or measured.

| option | why not |
| --- | --- |
| The archive in every manifest | A year has 35,000 proofs, so 1.1 MB and as many `stat` calls every 5 s for each area. The archives are compared by digest whenever one changes, and that shipment counts |
| Check pages when a new standby gets them | It finds the damage, but the sound page is at the old copy, which only the leaving step talks to. It also misses what rots later |
| Replace a standby for any lack | An archive that needs longer than `replace_after_s` would begin again for ever, and a wrong config would spread. So a lack names its remedy |
| Copy waiting files to the standby, so that it holds too | A person would have to remove each on two machines, and a cut upload that ends well would still hold the other |
| Compare whole configs | Addresses, threads and paths are each machine's own. A pair's configs are also changed in turns, with a handover between, so there only ties count |
| Only the folder that the homes name may claim | A wiped `state` would then keep an area down while its other machine is, though its documents are whole. So only a folder that has been *followed* by another is shut out |
| Order folders by when they were made | It would rest on two machines' clocks |

## Tests

`plant/moves/lacks.rs` withholds or damages seven kinds of thing, each on six seeds. Four of the kinds have a planted bug, which each of three seeds must catch. The first runs found two faults in this design:

- A copy that had just restarted left after 2 s, before its file with no marker had lain the 10 s that make it count. It now waits for any such file.
- A disk that had been shut out counted as a standby for up to 5 s before the homes named it again. That is now a lack too.
