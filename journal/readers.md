# The readers

## The problem

A misread network gives a proof about the wrong grid. Most of MATPOWER's distribution cases hold kW and
ohms, and convert them in closing code, so a reader that only scans the tables is wrong by a factor
of a thousand. In an earlier trial the `powerio` crate returned 14,052 MW for `case141` and left
pandapower's open switches closed, with only a warning in both cases.

## Choices

**Run the case, don't match patterns.** Matching the known closing lines would misread the first file
that words them differently. A small interpreter, which evaluates as it parses, runs them all and
refuses what it doesn't know.

**One circuit for both formats.** Each reader gives nodes and links as filed. Switching, islands,
couplers and ordering are then written once, and run again for each cycle's switching.

**Couplers.** Merging a zero impedance is exact, but loses the branch's rating. Giving every coupler a tiny
impedance keeps the rating, but each one adds a rounding error of about 1e-9 pu to a pivot, and a grid
with its switches modelled has many. So unrated couplers merge, and rated ones get 1e-7 pu.
That was first on the file's own base, which on a base of 0.01 MVA drew a phantom 9 kvar. It is now on 100 MVA.

**A branch open at one end becomes a shunt.** pandapower adds a bus there. The shunt draws exactly the same, and
spares the numerics a bus with no limits.

**Unknown pandapower tables are judged by their shape**: a bus column and a row in service. A list of
known tables would let through whatever a later version adds.

**`1,234` is settled by the rest of the file, or refused.** Taking the mark from the delimiter would
read a German `1.234` as a fraction.

**A charger whose limit clips its plan** can be measured against the plan before or after clipping.
The bounds satisfy both readings as long as the clipped energy is within `e_mwh`.

**A day keeps ratings and profiles, not their products.** Multiplied out, 96 periods at 3,000 buses take
8 MB, or 13 MB with forecast error, and an area may hold two days. `Day::period` multiplies one on demand.

## Equipment and limits that were passed over

Public bug reports of other tools showed 14 kinds of area file that we misread or wrongly refused too.

**Further MATPOWER tables are refused unless known to be harmless.** A list of PowerModels' tables would miss the
next extension. The message gives the line that empties the table.

**An angle limit becomes a current limit.** The usual ±30° can't bind in a distribution network, so refusing it
would turn away every PowerModels case, and the proof has no angles. The current that is sure to keep it is nearly
always far above the rating.

**A saved option is refused only if it changes this network.** Modelling `calculate_voltage_angles=False` was easy, but
would certify a loop without the current that really circulates in it.

**A time series in the network file is refused,** since a warning shows only in `validate`.

**A branch that can't be read keeps its row and its fault,** which counts once it is closed. Skipping it would
renumber the ties.

**Old proofs are tried under the old reading.** The alternative was a version in the archive, but `summarize`'s folder
has none of its own, and both need the same dozen switches in the readers. `dispatch` and the areas never use it.

Wrong guesses:

- Limits of all zeros on the reference generator were refused at first. Our own random cases had them, as do many cases
  that were made only for a power flow, so they mean none.
- Any share far above 1 was refused. A column that also scales loads is a lawful factor, and a drill used one.

## What a new forecast costs

An area's whole cycle has about 250 ms of CPU. These are medians in ms on three areas of 1,500 buses, over seven
alternating runs of the `reading` example on a busy machine.

| step | before | after | floor | how |
| --- | --- | --- | --- | --- |
| parsing the forecast | 0.25 to 0.32 | 0.27 to 0.34 | 0.06, for 2,000 numbers | unchanged |
| `Area::day` | 1.8 to 3.1 | 0.58 to 0.76 | 0.15, to write 1 MB of stores' series | The network, its factors and the devices are kept for each switching. A battery that may idle skips its fitting |
| `Day::digest` | 0.23 to 0.26 | 0.01 | 0.01 | The kept part is hashed once |
| 96 periods | 0.77 to 0.80 | 0.75 to 0.79 | 0.25, to write 5 MB | unchanged |

The floors are estimates. The worst run of `Area::day` took 3.8 ms before and 1.3 after. What is left is 0.4% of the cycle, and 0.3%
for each pass over the periods. Sharing the
network between days would save its 3,000 names' copies, about 0.1 ms, but many tests change a day's network in place.
One loop in place of `Day::period`'s three gained nothing beyond noise.

## Checks against other programs

| input | reference | result |
| --- | --- | --- |
| MATPOWER 8.1's 78 cases | its `runpf` under Octave | 25 of the 26 that are areas agree within 7e-9 MVA. `case16am` loads, but the reference gave no answer at our tolerance of 1e-9 |
| the other 52 | | refused by name: 47 control a voltage, two have several reference buses, two have DC lines, and one has an `if` |
| 8 SimBench grids, up to 10,458 buses | pandapower 3.5.6 | within 6e-7 MVA |
| 149 random networks with every modelled element | the same | within 6e-7 MVA, and 0.001 points of the highest loading |
| 142 other spellings of three sample files | the clean files | none misread |
| 1.5 million mutations for each of five readers and the summary decoder | | no panic or hang |

## Wrong guesses

- One size limit for every file seemed enough. At 64 MiB it was too near a SimBench grid with its
  profiles (45 MB). At 256 MiB, a 100 MB TOML file took 36 s and 9 GB to refuse. Each format now has its own.
- A bus whose `Vmin` equals its `Vmax` was refused at first, but `case28da` is published that way.
