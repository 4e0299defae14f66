# An audit of the room, apart from the solve

**The problem.** With every area inside its stated errors, lines reached 105 to 111% and no alarm said so. The alarm reused the solve's shares, and looked only at trips that had guards, so whatever the solve overlooked, it did too.

**The test came first.** `crates/optimiser/tests/day/extremes.rs` makes random grids of four to six buses, with weak lines, phase shifts, changing wind and limits on Q. It puts each schedule through a dense power flow at all 64 corners of the misses, intact and after each trip.
Before the change, 13 of 60 days failed, 3 of 20 that were padded to 500 buses, and 1 of 40 stopgaps. Of the 13, seven passed a rating with no alarm, and six raised one where room could be kept. Now none fails. On 840 further seeds no limit is passed without its alarm.

## Options

| option | outcome |
| --- | --- |
| Mend each estimate, and keep the alarm on them | Rejected. The next oversight would be as silent |
| A power flow for each pair of a branch and a trip, at its worst miss | 21 million pairs a period on 2,869 buses. Kept only for the pairs that a bound leaves |
| A few power flows after each trip, with all areas erring alike | Rejected for branches, since areas on the two sides of one are worst when they err apart. Kept for the limits on Q, which mostly answer to that |
| Distribution factors from one table for each state of the equipment | Not built. They would be of another dispatch, and the solve would have shared them |
| Distribution factors from the sweep's own corrections, sixteen trips at a time | Chosen. It is two linear solves for each tripped element. The solve's check uses the same code, with its own margins |
| No estimate in the solve, and guards only for what the audit finds | Rejected. Each find costs a solve, and a solve in haste would keep no room after trips |

The audit imports only `outage`, `transmission`, the threads and the plain types. For that, `Conditions`, `Rules` and `GridState` moved to files of their own.

## What went wrong on the way

- Better screening gave guards to lines that had had none. The step that gives room up looked only at the intact grid's margins, so it then couldn't free a line that was held by its guard, and gave up every margin of the period. It now counts a guard's price too.
- What the audit found was first handed to the solve with both of the usual tenths, and a line kept 11.0 MVA for a miss of 9.1. It gets one.

## Cost

The fleet is 3,800 areas on `case2869_pegase`, from `bench/national_fleet.py --secure --prices 0.3 --pool-areas 24`, with 96 periods and 4,582 contingencies. The `replay` example solved it from nothing, in the dev profile, on five cores of a machine with a load of about 55. So these times are rough. They are ranges over three runs.

| part | time on five cores |
| --- | --- |
| The audit of branches, after every trip | 5.1 to 9.4 s for each solve |
| The same with no contingencies, in one run | 0.5 to 0.9 s |
| The audit of voltages | 1.3 to 3.5 s for each solve |
| The whole day, with its three solves and their audits | 137 to 157 s |

The audit found no branch short there, so the solve's own estimates were enough. **The two further solves are for voltages.** The room is foreseen from one period in six, but whether a generator is at its limit of Q changes from period to period. The first schedule left nine buses short, by 0.002 pu at most, the second two, and the third none.
Each further solve took 8 steps, against the first one's 32. A rehearsal makes them before the gate. Foreseeing the room from the neighbouring periods too is untried.

**A load error that all areas share** costs this, beside the old rule for independent ones (`Rules::are_loads_independent`). Each is one run of `replay`, with no ramps or contingencies.

| fleet | independent | shared | dearer by |
| --- | --- | --- | --- |
| `generate --areas 24 --seed 381 --buses 30-60`, on its own grid | 324,933 | 326,201 | 0.39% |
| The 3,800 areas above | 33,764,654 | 33,776,371 | 0.035% |

A generated fleet of 380, where room costs most, wasn't measured.
