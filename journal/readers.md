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

## What a new forecast costs

The `grid` crate was under 1% of a profile of `summarize`, but a ten-second cycle leaves an area only
half a CPU second. These are means in ms over the 380 areas of seed 11, from four runs with old and new
side by side on a busy machine. Every store's bounds and plan summed to the same figure.

| step | before | after | how |
| --- | --- | --- | --- |
| `with_profiles` | 0.5 to 0.8 | 0.3 to 0.6 | The devices are shared, not copied |
| `day` | 2.7 to 3.4 | 1.5 to 2.7 | A plan that fits is not clipped, which was a chain of divisions |
| `digest` | 0.9 to 1.2 | 0.3 to 0.6 | It hashes what the stores' series follow from, not their 1.2 MB |

`Day::period` takes about 8 µs. One loop in place of its three passes gained nothing beyond noise, and was dropped.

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
