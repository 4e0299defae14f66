# An operator's areas as one pool of machines

## The problem

An operator with 1,200 areas needed 7,200 commands to enrol, 4,800 ports and 2,400 calls for one weather update. Areas were placed by hand, every machine had an idle twin, and nothing could stop or move one area.
In the national run, the slowest machine took 1.3 to 2.3 times the median.

## Who decides where an area is

Only the chosen design was built.

| option | why not, or why |
| --- | --- |
| Kubernetes or Nomad | They need their own quorum, and would be a second judge of who is active |
| A Raft group of the operator's machines | Two machines could not fail over |
| Placement as a hash of the machines that are up | Every flap moves areas, and a move copies an archive |
| **The registry's note names two machines, and only the active copy changes them** | The registry already fences that note by incarnation. The pool needs no leader, and the pair's link stays |

So everything that bears on safety is in the area's process (`runner/pair/{place,joining,leaving}.rs`), where the simulation runs it. `flexgate areas` only starts processes, brings folders and asks for steps.
People's orders (stop, drain, move) are a map that machines merge by stamp. A lost or late order costs time, and nothing else.

- **The note has machines' names, not addresses or hashes.** An address may change, and a hash of "m1" hides nothing.
- **No "joining" machine is noted.** A copy that is being filled stays because the active copy refuses to let it leave, and any update ends its attempt. That saves a write, and the model shows that both rules are needed.
- **Each copy also saves its homes, and their number has the time as a floor.** Otherwise a restored registry could name two machines that no longer have the area.
- **A copy that has left is kept for a week.** Its documents, readings and archive are checked first, but a folder may hold files that the operator put there.
- **A drain moves no copy unless `--empty` says so.** A patch takes minutes, and an archive may be gigabytes.
- **A new area's folder is sent before its first start.** Starting 1,200 on one machine and handing them over would need that machine's memory and time for all of them.
- **Renewals are unchanged.** The ledger allows two lines of a key. If both have gone with old machines, the present copies can renew once one of those lines has a quarter of its life left. This is reasoned, not tested.

## How moves were checked

`runner/pair/model/moves.rs` explores claims, notes in flight, changes of standby, removals and restarts on three machines. Three incarnations and four changes take 2.5 million states, and two changes with a wiped or rolled-back disk 13.7 million. Without any one of its eight rules it finds a breach.

**The model found a bug in the first design.** A is displaced by B without knowing. B fills C, sends the note that names C, and restarts. A then passes B a reading, B says that it has it, and A answers 200. C takes over without it.
A standby now vouches only to the copy that named it.

`simulate --moves` runs real stations on three machines with a plant and a feed. It found that a leaving copy could wait for ever for the standby to get a document that the active copy had already retired. The active copy now says what the standby must have instead.
Three of its first 200 seeds failed by the checker's own fault: it read the disks before a call and the answers after it, and let time skip before the plant had looked. With only the checker mended, those seeds hold on the same code.
Its random faults then caught none of three planted bugs in 16 seeds each. So it now also demands that every named machine has each document that got 200, and ends with a scripted ambush.

A model tester then ran real processes against the manual. Its worst find was [that a removed machine could claim an area](bugs/removed-machine-claims-lone-area.md): my wrong guess was that one machine needed no homes.
It also found [holds at handovers](bugs/note-ahead-holds-successor.md), [a meter's log that wasn't sent](bugs/restored-standby-lacks-meter-log.md), [litter in tar files](bugs/tar-litter-costs-area.md),
and handovers that [a 409](bugs/old-409-blocks-handover.md) or [a busy feed](bugs/busy-feed-blocks-handover.md) blocked. The last is open. [A gateway's outputs](bugs/gateway-invalid-at-handover.md) no longer turn invalid at a handover.

## A planted bug that was caught by luck

CI failed on `b73989cf` because none of seeds 0 to 7 caught `UnnamedCopyClaims`, as seed 4 had on `73cb5446`. We suspected a second guard or a weaker checker. It was neither: the traces show that the replaced standby still claims the area.

The ambush sends it four random documents last. A higher revision of a file rightly stands in for a lower one, so it lacks nothing unless all four are of one file and it has missed the other. That is about one seed in eight, so eight seeds all miss it more than a third of the time.
The simulation draws all its choices from one stream, so a change of timing can deal them anew.

| with the bug planted | seeds | had such documents | caught it there | caught it in all |
| --- | --- | --- | --- | --- |
| `73cb5446` | 64 | 6 | 6 | 7 |
| `10e32b02` | 64 | 2 | 2 | 3 |
| `simulate_stale_return` | 20 | 20 | 20 | 20 |

That last run is the ambush alone, with the files fixed, and it replaces the case. Every seed must catch the bug, and none may fail without it. `simulate_moves` draws as before.
A second model read the change and judged it stricter. We didn't look for the commit that shifted the draws.

## A handover that seemed to lose the outputs

Just after the first fixes for the 409 and the busy feed, `handover-ignores-standbys-refusal` failed in two of three CI runs: the successor had no outputs, and a line was at 150%. We blamed the fixes, and undid them. They weren't the cause, though the second had [another fault](bugs/busy-feed-blocks-handover.md).

The script gave the active copy a list, slept for 1 s, and gave the standby a cut list of the same revision. On a starved machine the cut one got there first, so each copy kept other bytes.
That revision then counts as invalid at both, as [the manual](../docs/standby.md#delivering-to-a-pair) says, and the area held **before the handover began**. We had guessed this, and dismissed it because an invalid list gets 422. But a disputed one gets 409, which is what the script expected.

| the script, on four cores | with the two fixes | without |
| --- | --- | --- |
| Twelve at once, beside 8 busy loops | 12 held | |
| Twelve at once, beside 300 busy loops | 2 failed as in CI, both with the dispute's 409. The other 10 got no 409 in time | |
| The active copy is paused for 1.5 s as its list comes | 3 of 3 failed as in CI | 3 of 3 failed as in CI |
| Both copies are paused at random for two thirds of the time, and the cut list follows the whole one's 200 | 12 held | |

CI's own logs were gone, so it isn't proved that those two runs had the dispute.
We left the hold as it is. The standby's sender may have had a 202 for a newer list, and to let the accepted bytes stand would drop that unseen.
The script now waits for the whole list's 200. It also demands that the handover succeeds, which it didn't before. A second model read the change, and judged the old script wrong and the new one stricter.

## Placement by cost

An area's work is the processor time of its last whole summary, times its machine's speed per processor second. A machine's speed is a fixed sum, timed on all its cores by the wall clock, so that stolen time counts. The sum is not a real summary, and its fit to machines of different makes is not measured.

`bench/pool.py` ran 240 generated areas of 500 to 3,000 buses on eight machines of three cores each, on one 32-core EPYC. Each case ran once. The slow machine was stopped for 8 ms in every 20.

| storm | slowest machine, s | median, s | ratio |
| --- | --- | --- | --- |
| By count, in three runs | 28.7, 38.9, 33.0 | 21.6, 28.7, 19.3 | 1.33, 1.35, 1.71 |
| By cost, in the second of those | 28.7 | 26.3 | 1.09 |
| One machine at 60%, not yet balanced for it | 58.7 | 23.4 | 2.51 |
| The same, balanced | 24.2 | 21.8 | 1.11 |
| One machine dead, in the second run | 27.7 | 27.0 | 1.03 |

- A balance moved 21 to 40 areas in 4 to 6 s. From folders on one machine to summaries and standbys took 30 to 32 s.
- The storm with a dead machine took 0.97 times the whole pool's. The cores predict 1.14, and the host was busy in that run, so the figure shows only that the loss is spread.
- Draining and restarting all eight took 78 s, with four gates between, no gap and no area without a summary.
- A machine that was killed early in a storm left no area without a summary 12 s later, though 224 were coarse.
- Its areas' outputs took up to 29.6 s in that run, for the reason below.

## Outputs after a loss in a storm

The registry waits 8 s for silence, so that is the floor. A successor must then judge the rows that it has inherited, which takes a few power flows. For a period over 15 minutes off, that search queued behind every summary.
The rule is there so that no stream of input can starve the summaries. But inherited rows are judged once, so their search is now an errand: after verifications, and before coarse summaries.
The benchmark had been changed to schedule the next period, which hid this. It uses a far one again.

With 60 areas of 150 to 600 buses on three machines of one core, one run each, the last outputs came after 21.2 s before the change and 8.7 s after it. Twelve seconds after the loss, 4 areas had no summary before, and none after.
[The figures for 240 areas](../docs/figures/pool.md) are worse in one run of three. Its storms were twice as slow as in the run before, on a host that had other work, and we didn't find out more.

Stopping a machine of one core and 60 processes 50 times a second left it about a fifth of its speed, since each stop wakes every thread. The benchmark now stops it five times a second.
The earlier figures for a machine "at 60%" probably had a slower one than that.
