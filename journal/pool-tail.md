# The tail of a storm in a pool

## The problem

In [the national day](national-day.md), the lone areas' machines had ended a storm by 46 s, and the pool's last at 94 s. We read its logs, histories and profiles again.

| what showed | why |
| --- | --- |
| The pool took 17 s to answer its forecasts. A lone machine's median area withdrew 0.5 s after the storm began, and a pool machine's after 2.3 to 9.6 s | One thread of `flexgate areas` carried every byte between copies and between machines. It competed with 316 processes, and also steered |
| Steering took 2.0% of a whole machine, of 2.3% for that thread's own code | It chose a standby for each area four times a second, by a look at all 1,266, and then found that none was needed |
| Machines took each other for down 301 times, and areas said 1,933 times that theirs had hung. 57 gave way | The same thread sends the beats |
| 952 new areas were sent to another machine, though each had 158. One ended with 232 | Each machine counted only the areas that had started |
| After the power cut the machines had 54 to 223, for good | Nothing moved without an order |
| A takeover at the gate cost its area the cycle, and the schedulers a solve | Only a handover could keep a summary |

Our wrong guess was that an area waits for its standby before it computes. It doesn't: only the answer does, as promise 10 needs.

## The machine's process

- **The port hands each connection over.** It reads the area's name, and sends that process the socket itself. A port for each area would do as much, but was [rejected before](standby.md). A higher priority for the relay needs a privilege.
- **A standby is chosen only for a step that can begin.**
- **An area's keeper wakes for orders,** and no longer for each report of each machine.

`bench/pool.py` ran generated areas of 200 to 1,500 buses on three machines of one core each, on a host that others kept busy. Each cell has one figure for each run.

| `flexgate areas`, on all machines | before | after |
| --- | --- | --- |
| In a storm of 60 areas, CPU-s | 2.09, 2.53 | 1.15, 1.15 |
| In a storm of 48 | 1.33, 2.01, 1.73, 1.42 | 0.64, 0.89, 0.78, 0.86 |
| Idle, with two readers of events, ms a second for each area | 1.04, 1.19 | 0.63, 0.67 |
| The last answer to a storm's forecasts, s | 0.7 to 1.6 | 0.8 to 1.2 |

The three changes were measured together. **The slow delivery doesn't show at this size,** since steering grew with the square of the pool. On the next national day the pool answered its forecasts in 3.6 to 4.8 s, where 0.6.0 took 11.7 s, and no area said that its machine had hung. That run had the areas' own changes too.

## Even by itself

The first machine at work plans, by the same code as `pool balance`, and gives ordinary orders. Two planners cost only needless moves.

| option | why not, or why |
| --- | --- |
| Each machine sheds areas by itself | Seven would flood the eighth together. Not built |
| Time the fixed sum at each start | It takes every core for a second, just when a restart needs them, and reads low in a storm. Not built |
| **Count cores, less the host's share** | It costs nothing. A slow core already shows in its areas' processor time, so its speed cancels out |
| Spread the standbys too | Each would copy an archive, for a gain only after a loss. `pool balance` still does |

At first it also moved areas to machines that had no copy, which [a full disk made harmful](bugs/full-machine-starves-standbys.md). Now it only hands over.

A move costs a cold summary in the next cycle, since the successor inherits the summary and not the search's state. So moves must gain 2 s and 8%. In the seeded test, costs that change by up to half from storm to storm move nothing.

One of three machines came back after its areas had been taken over. Twenty seconds later they ran 19, 23 and 18 areas, and a storm took 19.1 s. Before, they stayed at 25, 35 and 0, and it took 24.9 s.

## An idle machine takes work

By the time one machine is idle, the others' areas all have coarse summaries. So the work to move is the full ones.

| option | why not, or why |
| --- | --- |
| Move only areas that have no summary | There are hardly any by then. And a calm cycle looks the same, where a successor would start cold |
| Hand over as a drain did | That voided the coarse summary, so an early gate would find more areas on fallback |
| The standby computes, and the active copy submits | The proof would have to travel back, and the solver would need a second way to be given a day |
| **A successor inherits the coarse summary, and makes the full one** | It is the old handover, with the same checks of the manifest, the gate and the one writer |

A machine gives up the dearest of those that wait behind two for each core, to machines that have fewer than one and a half at work for each core. It stops 2 s before its own end.
The areas stay where they went. The planner would bring them back if the slowness shows in no count, so it gives that machine none for half an hour.

| a storm of 48 areas, s | before | after |
| --- | --- | --- |
| Three equal machines | 12.4 | 12.3 |
| One is stopped for 40% of the time, which no count shows | 23.9 | 18.1 |
| The next storm | 21.9 | 15.3 |
| After `pool balance` has measured it | 14.0 | 15.5 |

Each ran once. The cores allow 14.2 s, and the last row shows the noise. The slow machine must still make all its coarse summaries before it has any to give.

At first only the count said whether a machine was idle. On 36 public networks, the planner left one machine with three dear areas. It had nine after the next storm, and four after the one after that. So its work must now end before the giver's too. That run wasn't repeated.

**It is off by default.** On the next national day it moved 555 areas. In the first cycle 108 of 114 successors inherited the coarse summary, but in later ones only 35 of 441. Most of the others made it again, and had none for about 2 s. The machines were evenly loaded there anyway.
The later cycles have outputs in force, which the storm changes. We first guessed that the successor's charges differ. Reading then found [a fault that fits](bugs/successor-forgets-held-energy.md): it rebuilt the proof's day with the energy held back now, and not then. That is mended, but the logs don't say why a successor began again, and no large run has followed.

Nothing moves within a minute of a gate that keeps to the clock, or for an area that makes no coarse summary.

## A takeover keeps the summary

Before the gate, a successor already sent the inherited summary again if it answered its input. So keeping it is no less safe, and after the gate it is the only way.

| option | why not, or why |
| --- | --- |
| The standby shows the active copy's token, which it knows | It would then displace that at once, whenever their link failed |
| A new command of the log | It would need a rule for old replicas |
| **The replica lends the token, once the leader has found the active copy unheard** | The entry is an ordinary handover's |

Only a claim with no token gets that, so a copy's own restart still makes its summary stale, and a crash loop keeps nothing current.
Our first try asked that the standby "was last", which is true only of the copy that wrote the record. It kept nothing.

With a machine killed at the gate, 3 of 3 areas without news were on fallback before, and none is now. One that was sent a forecast meanwhile still is.

## A planted fault went uncaught

After these changes, none of the eight seeds caught `LeavesUnasked`, by which a copy is removed though it alone has a document. We suspected that the product now hid the loss. It didn't: with later, unrelated commits, one of four seeds caught it again.

The simulation's ambush seemed to cover that case, and couldn't. Its new machine has a full disk at first, so it stays unnamed for over 2 s, and the fault removes that empty copy. The old standby is then never replaced. So only the random rounds caught the fault, by luck, and any change of timing drew them anew.

Each run now ends with a standby that takes a document while it is cut off, is replaced by a sound machine, and returns while the named copies are down. Alone, that must catch the fault on all of 20 seeds, and be clean without it.

## Withdrawals without news

Leaving out the cycle in which the control system was restarted, 28 pooled areas withdrew twice in one cycle. The extra one came 6 to 25 s after the area's result, and they cluster on one or two machines in each cycle. Of those, 25 were after the first lost machine, and 18 in areas that had been restarted or taken over.
That fits readings that came late from the benchmark's one Python process, and narrowed a charge that a gap had widened. The logs don't say when a reading came, so it isn't proved.

## What is left

- A successor that has inherited a full summary proves the next cycle's from nothing. The active copy could ship [its notes](proofs-after-a-restart.md), but only the build that wrote them may believe them.
- Each proof crosses to the standby in the middle of the storm. To send it later would leave a takeover without it.
- On both national days few successors inherited a summary after the first cycle, where in `bench/pool.py` 38 of 38 did. On a third, 130 of a lost machine's 145 areas withdrew the summary that their claims had kept, with no new input. [One possible cause](bugs/successor-forgets-held-energy.md) has been mended since, and no large run has tried that.
