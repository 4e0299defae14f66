# Equipment that isn't modelled

## The problem

The readers gave a file the meaning of `runpp` with no controllers, and warned of the rest. Model testers replayed certified
dispatches with the controllers running:

| file | 0.3.0 | now |
| --- | --- | --- |
| One of two parallel transformers has no controller | 172% loading | refused |
| The tap controller is out of service | 0.096 pu out of range | `import` fixes the taps: 99.0%, in range |
| Line-drop compensation | 0.006 pu out of range | refused |
| A switched capacitor | 110% | refused |
| A plant that turns itself down | 103% | refused |
| An off-load tap with no type, as SimBench saves it | 1.105 pu against 1.08 | applied: in range, with 98% of the reference's width |

## Choices

**Three classes of controller pass, and all others are refused.** Judging by attributes, as before, takes any subclass of a tap controller
for a plain one, and whatever has a `data_source` for a time series.

**A lock names the class as well as the index.** With `controller:0`, the next file's first controller would inherit it. A lock that matches nothing is refused.
There is no `locked = true`, which would cover equipment that nobody has looked at.

**A blocked substation is refused until `area.toml` says that its taps are fixed.** Reading it as fixed at once is sound on paper, but would move the band and the meter to the
high side under a running area. `import` writes that line itself. `regulated_substation = true` doesn't override a controller's state, since it may be older than the file.

**A tapped transformer from 60 kV with no controller still regulates at the interface.** Nearly every pandapower file is like that, and so is nearly every real substation.
It is a doubt in the area's status until `regulated_substation` says. The same belief makes such a transformer a refusal further in, where it was a warning.

**With no band, what is only presumed passes.** Such an area can't enrol, and is how a file is compared with pandapower's own flow.

## The supply

A regulated substation with no `supply_voltage_pu` was proved at the saved voltage alone, which no scheduler can keep.

| default | result |
| --- | --- |
| The saved voltage | Pins the transmission bus to a point |
| 0.9 to 1.1 | Taps of ±13.5% lift 0.9 pu to 1.04 at no load, which leaves a band about 1.025 next to no room for load |
| Refuse | Stops every such area that 0.3.0 imported |
| **0.95 to 1.05, narrowed to the taps' reach** | Chosen. Where the rating binds, the test area's greatest import falls from about 8 to 7.45 MW |

The reach is taken with 40% of the rated current reactive. That only picks the range: the guards prove it, as they do a stated one.

## The rest of the readers

Each warning, default and unread column was gone through, with the columns of 65 public files and of pandapower 3.5.6's empty network.

| what was passed over | now |
| --- | --- |
| Tap controllers set outside the band, on another winding, to different voltages in parallel, or on a phase shifter | refused |
| SimBench's `autoTapSide`, `autoTapMin` and `autoTapMax` | read as a controller's |
| A fixed tap off neutral that pandapower ignores for a missing column; such taps apart in a regulated bank | refused, since either reading may be the wrong one |
| The `protection` table | fuses and relays limit their switches |
| A null `max_i_ka` beside a standard type; `rateA` of 0 beside `rateB` or `rateC` | that rating counts in an area |
| `enforce_q_lims` with a fixed plant's capability curve | refused |
| Self-discharge | refused above 1% a day. SimBench's 0.13% is still left out |
| Ratings of 9900 MVA or 99999 kA | listed with the unrated branches |
| No rating, voltage limit, efficiency, apparent limit or profile at all | a `Doubt`, which a running area shows. Nothing in the file could give a model, and `case33bw` would be refused |
| Short-circuit and zero-sequence data, costs, measurements, groups, `loadcases`, a line's temperature with its option off, a `controllable` load | still unread: `runpp` ignores them, or the set is only smaller |

`bench/public_networks.py` has [the result](../docs/figures/inputs.md#public-networks). It first showed a miss of 37 MW on `1-HV-urban--2-sw`. That was `--flexible`:
SimBench's stores start empty and plan to give 36 MW, which is clipped.

## Earlier editions

Stored proofs of 0.3.0 need the old meaning. A frozen copy of the readers would have been thousands of lines. Instead `edition.rs` has one table of named switches,
and the readers test those. `Edition` was in 30 of `grid`'s source files, and is in 3. The branches themselves remain.
