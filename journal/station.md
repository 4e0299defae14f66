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
A snapshot that also restores the process's memory looks like a pause, and is still believed.

**A pass that can't be carried gets the safest outputs.** It used to get none, unless it only lacked room for error. With intervals that would have been a cliff:
a battery that was to end the period empty is a few kW short after a restart, and every device would have lost its outputs for that.
A schedule that its proof can't carry still gets none while the plans are safe, since the scheduler takes that area to hold.

**The time follows the boot clock, and not the machine's.** 0.3.0 followed a jump until the replicas denied it, and so needed a list of ended periods to take back,
an alarm, and marks on everything dated meanwhile. Ignoring a real jump is harmless, since a plant picks rows by its own clock.
File ages still need the clock that stamps files, because tests and drills move the others.

**A dropped row keeps its megawatts.** A column for each restated device would keep the whole day right, but an import restates thousands.
The period is judged with the old figures instead, and its later periods are cut off. Nothing can say whether a load was restated or has really grown,
so the outputs are judged both ways. Withdrawing them where those differ was the old bug.

**Search for one period first.** Only the newest orders have later periods in the files, and nobody follows those. So the running period never gets a search of the whole day once the next has passed.

**A repeated `switching.csv` doesn't move a pin.** Taking a new delivery as consent was considered. A feed that sends the same file each minute would then have moved it unnoticed.
