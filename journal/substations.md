# Substations, imports, and limits on the exchange

## Substations

SimBench puts `ext_grid` on the high side of two tap-changing transformers, often on split busbars. Moving it by hand
lost the ratings and 86 of one grid's 142 buses.

| option | why not |
| --- | --- |
| The band on the high side, with taps as saved | It is exact, and stays as `regulated_substation = false`. But the transformer's 12 to 18% of reactance then uses up the voltage limits, which the real tap changer prevents |
| A tap ratio for each witness | The network would differ between the witnesses of a blend, so the proof would need redoing |
| Merging the busbars into the interface | It loses the ratings |
| **Stand-in branches** | Chosen. No line of the proof or the tracer changed |

A linear branch can't have a transformer's losses without its voltage drop, so the exchange is on the regulated side.

Limiting only the low side's current overloads the high side by about the reactance at lagging power. Derating by
that much would lose it in every direction. The shifted disc of `docs/internals/substations.md` loses next to nothing for
active power, and pandapower finds derated substations loaded to 99.6 to 99.9% at the set's edge.

Off-load taps look like on-load ones in a pandapower file. Taking one for regulated would be generous, so it needs a mark or 60 kV.

## Limits on the exchange

| option | why not |
| --- | --- |
| A stand-in with a current or voltage limit | Both move with the interface's voltage, and neither is a half-plane |
| A new kind of limit in the tracer and the proof | It touches every kernel, for something that needs no proof |
| Facets alone | The cut set is empty wherever the stores must leave their plan |
| **Facets, and room at the limits as part of a centre's slack** | Chosen. The anchor's search then does the rest |

This is the least share that a period kept of the unlimited set cut by the same limits, on a generated area of 600 buses of each
of eight kinds. CPU time stayed within about 1.5 times.

| limits | kept |
| --- | --- |
| no export; or a box that curtailment can keep | 1.000 |
| import 10% below the plan's peak | 0.94 to 0.99 |
| import 30% of the largest exchange below it | 0.53 to 0.99, and one area refused |

In the last two the stores must save energy for the peak, so some loss is real. How much of it is not known.

## Import

Devices move to `devices.csv`, which people can edit, unless they are flexible and have no series. That file has only
symmetric limits, so an uneven one is narrowed, with a warning. SimBench marks nothing as controllable. Offering its
plants unasked would promise what nobody agreed to, hence `--flexible`.
