# Proofs that outlast a restart

## The problem

An area that restarted proved its whole day again, though its input and its pages were unchanged. To restart a machine cost a storm.

## Options

| design | cost at a start | what must be trusted |
| --- | --- | --- |
| Prove the day again | 96 periods | nothing |
| Run `check` on the stored evidence | the physics of 96 periods, which is about a third of a proof, by estimate | nothing |
| **Note what the checker found of each period** | reading 96 pages, and their hashes | that this same build wrote the note |

Only the last was built. A kept period is trusted because this process's checker made it. A note is that same trust, written down, so it has the same tests:
the hash of all that the period's proof depends on, its classes and its baseline. Beyond those, the record has a checksum, the page has a hash, and the build must be the same, since an upgrade may have mended the prover.
The links are always worked out afresh. The notes aren't synced, since to lose them costs only time.

The lanes and the layouts are left out. They are most of the bytes, and the first new period soon finds them again.

## Figures

With 24 areas on four busy cores, every area took up all 96 periods. All full summaries were saved 1.9 to 3.1 s after the restart, which was 0.33 to 0.38 of a storm, in two runs. The aim was a quarter.

With 380 areas on another machine, the restart seemed to take as long as a storm: 17.6 to 18.3 s in three runs. We guessed that no notes were taken up. **The benchmark was timing itself:** it killed one area after another, and waited for each.
In a run of 380 small areas, all took up 96 periods, and the kills took 25.0 of 25.9 s. With all killed at once, 48 areas on five shared cores took 0.27 to 0.37 of a storm, in five runs. **So the quarter is still missed.**

Such a restart costs an area 120 ms, where a storm costs about 500. The summary has 29, the kernel 25, the allocator 15, parsing the input and the old outputs 16, and judging the running period's outputs 9. No step has a tenth of it to give.

In a drill of 24 areas, taking up the notes cost about 10 ms an area, half of it to decode the pages. Reading the input files cost about 20, and starting the program 8. The rest is a calm cycle's summary, with cold lanes.
