# The station as a state machine

## The problem

The station had grown from 2,800 to 6,700 lines, one fix at a time. `Station` had 13 mutexes and six state files, each synced by its own job.
The simulation replaced it with a stand-in. Five known wrong answers had been given up on, and no second machine could have taken its state over.

## Decisions

**One pure `step`, with fixed stages.** An event only changes what is known, and the same stages then run whatever came. The other choice was a handler
for each event that also acts, as the ledger has. The old bugs were mostly a path that forgot one consequence, which that would have kept.
The few power flows that judge standing outputs run inside the step. As a job they would need a third state, between right and wrong.

**The journal logs entries, and not events.** A replay of events would need the inputs of the time, and a solver that gives the same bits for ever.
To compact it is to write the fewest entries that make the record, so there is no snapshot layout to migrate: a new kind of entry goes last.

**A rollback is made safe, and no longer detected.**

| option | why not |
| --- | --- |
| Look for signs: a copied file, a missing proof, the registry's alarm, its count of starts, each start's token | 0.3.0. Each sign brought a false one, and a rollback over a cut left none |
| Idle the batteries after every start | It withdraws a running period's outputs at each restart |
| A witness in shared memory, which a disk's rollback leaves alone | It helps no reboot and no standby, and needs the count of starts again |
| A heartbeat, and an interval that widens at full power where there was none | Chosen. A stop of 3 s widens a 2 MW battery by 3.4 kWh in all |

The price is paid by a charger that is never read. Each stop takes its rating times the downtime from its leeway, until it is read once.
A [seal](seal.md) has since spared plain stops, and [missed time](bugs/silent-rollback-keeps-account.md) counts as a gap.

**A pass that can't be carried gets the safest outputs.** It used to get none, unless it only lacked room for error. With intervals that would have been a cliff:
a battery that was to end the period empty is a few kW short after a restart, and every device would have lost its outputs for that.
That left a cliff where no outputs were safe at the interval's low end, [which a tester found](bugs/short-downtime-overloads-line.md).
A schedule that its proof can't carry still gets none while the plans are safe, since the scheduler takes that area to hold.

**The time follows the boot clock, and not the machine's.** 0.3.0 followed a jump until the replicas denied it, and so needed a list of ended periods to take back,
an alarm, and marks on everything dated meanwhile. Ignoring a real jump is harmless, since a plant picks rows by its own clock.
File ages still need the clock that stamps files, because tests and drills move the others.

**A dropped row keeps its megawatts.** A column for each restated device would keep the whole day right, but an import restates thousands.
The period is judged with the old figures instead, and its later periods are cut off. Nothing can say whether a load was restated or has really grown,
so the outputs are judged both ways. Withdrawing them where those differ was the old bug.

**Search for one period first.** Only the newest orders have later periods in the files, and nobody follows those. So the running period never gets a search of the whole day once the next has passed.

**A repeated `switching.csv` doesn't move a pin.** Taking a new delivery as consent was considered. A feed that sends the same file each minute would then have moved it unnoticed.

## What it gained and cost

All on four cores of a busy machine. 0.3.0 is a release build, and the new one a debug build with the round's other changes, so the times are rough.

| measure | 0.3.0 | now |
| --- | --- | --- |
| Mutexes in `Station` | 13 | 3 |
| State files | 6 | 1 |
| Lines in `station/`, without tests | 6,657 | 7,806 |
| `unverifiable` results in `soak.py --seed 14 --replicas 3 --seconds 45`, one run each, not side by side | 33 of 93 | 2 of 159 |
| Processor time of an idle live area | 3.4 to 3.7 ms a second | 3.6 to 4.4 |
| A schedule with 24 kWh to spare in a 2 MW battery, after a stop over its gate and no new reading | Passes after 240 s | Passes after 30 s, and fails after 240 s |

With gaps taken out, the simulation's plant finds a battery overdrawn by 56 kWh at seed 1. With them, 300 seeds hold.
The fixes for restated rows, unsafe plans, the order of searches, pins and lost limits were each taken out alone too, and their scenarios failed.

## The wrong guess

The station was to end with fewer lines, and has 17% more. The detectors of a rollback and the mending of dates did go. But a pure core must
name each job, each outcome and what is under way, where the old code just called it. It also reads the six old files, and pins branches.
Most of the old lines were rules that users need, about readings, bands and forecasts, and no design removes those.

## What is left

- A schedule is `unverifiable` if its first row is dropped, and a device restated, before it is verified, [in some cases](bugs/restated-row-unverifiable.md).
- The simulation replaces the inbox's threads and the solver's. Its plant has no charger or tie, and its forecasts keep the running row. Scenarios cover those.
