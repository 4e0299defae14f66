# On many machines

Loopback hides round trips, bandwidth and real power loss. The shape to test is 380 areas on 40 two-core machines, 30 ms and 100 Mbit/s from five
replicas on three sites. [A national exchange](national-exchange.md) has the later runs. Machines differ between runs, so the rows only show a trend.

| run | fleet | storm, s | gate to published, s | 1,520 areas, s |
| --- | --- | --- | --- | --- |
| first | plain, no outputs | 28.4 | 2.2 | |
| `8360eb9` | the same | 6.2 to 6.6 | 0.7 to 1.3 | 14.8 to 15.9, on twice the cores |
| `3d15a61` | the same | 4.7 to 4.9 | 0.5 | 8.8 to 8.9 |
| `fc1ba1d` | plain, with outputs | 7.2 to 10.2 | 0.8 to 1.1 | |
| `ac13df3` | the same, on the same machines | 6.8 to 7.9 | 1.0 to 1.3 | |
| `14e0dcc` | realistic, with outputs | 10.5 to 13.2 | 1.0 to 1.1 | 29 to 33 on `ac13df3`, with storms that overlapped |
| `584c8ec` | the same, another seed | 8.7 to 9.9 | 0.8 to 1.1 | 13.1, 16.0 |

## What we expected, and found

- We expected round trips and the links to matter. They hardly do: a submit takes 0.1 s, and the storm is the slowest machine's computing.
  City meshes used to set it. Now it is a few machines that each used half as much CPU again as the usual one.
- We expected the registry to limit 1,520 areas. The scheduler does, on the same eight cores.
- We expected a schedule's bytes to be most of publishing. A third of the bytes took it only from about 0.3 s to 0.2. The rest was not traced.
- A gate 3 s after the update used to find a third of the areas with no summary. Now all have at least a coarse one.
- **The cycle after a storm publishes later than it did:** 1.5 to 1.8 s against 1.0 to 1.6, and 8 to 14 s for 1,520 areas. We think that the scheduler is
  still fetching and preparing, which now take turns, while it also writes the last cycle's outputs. That was not confirmed. Overlapping them is next.

## Faults

Power loss on replicas, cut sites, one-way cuts, lost packets, slow disks and wiped or replaced replicas have broken no promise in any run.

One run also cut the power of an operator and of a scheduler, for the first time, and **it failed**, with 514 findings. The drill's inputs, its plant's state and the
clients' records are all unsynced, and came back empty. The processes refused to start on empty inputs, and `spread` gave up on them. With the inputs put back by hand, the
scheduler started, but the operator's `spread` then stopped on an empty JSON file. `spread` now syncs inputs and records, and its plant skips outputs that a power cut has blanked. A model that didn't write that change checked it, and played the
faults again. That run passed. Its plan was rebuilt from the logs, so some targets and durations differ. The lost site cost 0.7 s in the first run, and two deaf replicas 1.7 s for the whole gate; we don't know why
both took longer in the second. The notes of when outputs were written are still unsynced, so that one timing is wrong after a power cut.
An area on a real machine would stay down in the same way until its control system delivered its inputs again.

## Found beside the runs

| found by | what | why |
| --- | --- | --- |
| judging generated areas of the real sizes | Coverage was under 0.98 on 2 of 23 | Only areas of up to 200 buses had been judged, and the proof's tube was loose on congested ones |
| [the audit](audit.md) | A fallback was off by a tie's section | A reading was split by the ties at its declaration, not when it was taken |
| the audit | One replica's fast clock skipped a day | The scheduler trusted that replica's stamp on the gate |
| [the proof's review](proof-review.md) | An exchange was missed by 9 kVA | A coupler's stand-in reactance ignored the file's base |

For the fallback we considered stamping each switch in the registry. One replica's wrong clock could then have silenced an area's meter, so the area
notes the time itself. It can't know of a switch while it is cut off. Having each declaration name the ties that it assumes would let the registry refuse those readings.

The three systemd units were run once, in a container, and came back after SIGKILL.

## Slips that cost runs

- An empty `drill.jsonl` from another machine overwrote the real one, and gates seemed to take 15 s.
- Histories were copied before the last schedule, and three promises seemed broken.
- A planned power loss hit a follower, since the leader had changed. A power loss also takes the logs that say who led.
- With 1,520 areas, `conduct` and `feed` take about 20 s to read the fleet, and storms need to be 30 s apart.
