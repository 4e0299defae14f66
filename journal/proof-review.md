# A review of the proof

The proof in flows and squared voltages, the leaning facets and the reuse of periods were all new at
once. A model that wrote none of them derived each again from the code, and tested it from outside.

## Read

No error was found in the rows, the mesh, the tube, the terms' signs, the stretches, the pulls or the
rounding allowances. Nor in the sheet's theorem: with z + y + x ≤ 1 and σ ≥ 0, a point within a facet is
within its wall, and the poles' test covers both. A kept period's fingerprint holds all that its proof
reads. The binary summary is lossless. The outer bound holds for any prices, so their search wasn't read.

## Tested

A throwaway generator wrote 1,200 areas of 2 to 250 buses, with negative, zero and tiny impedances,
taps, phase shifts, charging, loops, uneven limits, bands up to ±0.03 and bases from 0.01 to 10,000 MVA.
Limits sat just beyond one known dispatch, so each day keeps them. Networks were MATPOWER cases only.

| test | size | result |
| --- | --- | --- |
| the outside referee's safety test: real stores, ample stores, coarse | 1,161 verdicts, 412 of them on the final code | only the coupler below failed |
| `outer` against Ipopt's points and other summaries, and `error_mva` | about 500 areas | both held |
| every load off by 3%, in eight directions | 111 areas | no limit broken; the nearest came within 3 × 10⁻⁵ |

## Found and fixed

- A rated coupler's stand-in reactance ignored the file's base. On 0.01 MVA, exchanges missed by 9 kVA.
- The search for a centre stalled, and 7 days in 1,000 were wrongly refused as having no dispatch.
- Tethers stayed where the last period left them. Where the load moved by more than the region's width,
  periods kept a few percent of it.
- Standing use was budgeted in `energy_use` and not in energy, which cost one wide band its summary.

## Left open

[Thin sets](thin-sets.md) follows each of these up.

- Of 1,700 days, 3 fail because the proof finds no room at a centre that the tracer accepted. In the one
  that was traced, charging current grows towards the band's high end, and the tracer looks at the low end.
- 69 are refused as too rigid across the band. The earlier code refuses all but one of them too, and it
  was not checked that each truly is.
- Thin or curved sets keep an erratic share. Against the earlier code the median period keeps 1.003 times
  the area, but 8% keep under 0.8 times, and 9% over 1.25 times.
- The referee's own LP gave up on 5 of about 1,160 summaries, and its projection doesn't finish on about 1% of
  areas. That happens with the earlier code too, partly on other areas.
- A coarse summary of a solar-only area declares up to 3.2 kVA of tolerance in 38 periods. The full one needs it in 3.

## A second review, after the work on speed

The prover then gained twists, replayed states, branching stretches and batches of 16. The checker gained stages,
a table of heights, shared ratios in the links and a smaller declared tolerance. Another model that wrote none of
that read every change, up to the commit "Test the proof's bounds in every batch of witnesses". It found no
unsound step, and the arguments in the docs match the code.

| test | size | result |
| --- | --- | --- |
| one voltage or current limit, set just inside a blend's value by a separate power flow | 982,000 limits, 21,700 of them broken by the blend alone | every proof left the blend out; 26,000 by under 0.1% of its weight |
| a blend's exchange against its bound | 219,000 blends | all held; the nearest used 0.99997 of it |
| the outside referee's safety test: real stores, ample stores, coarse | 645 verdicts on 216 areas, 1.5 million points | none unsafe |
| `outer` against Ipopt's points and other summaries, `error_mva`, and `check` | 70 areas | all held |
| a summary made with AVX-512 and checked with AVX2 | 8 areas | all accepted |

The networks were those above, generated areas, and 80 new ones of up to 400 buses, most with long chains. Over a third had loops.

The first row's tester at first reported seven broken limits, all on branches of about 10⁻⁹ pu in one network. Its dense
inverse had those currents up to 4% too high, and Newton's method put all seven within their limits. It now iterates on
the branches' own currents, and allows 10⁻¹⁵ pu of voltage across a branch. The table's figures are from that version.

### Unsound versions that the tests passed

Each of 51 bounds was made unsound in turn. The prover's tests passed 15 of the 47 in `physics/`, and the other four were caught.
The sharp tests used only the first batch of witnesses, and elsewhere one witness's pull hid another's fault. So misfits read from the
wrong batch passed, as did ranges over one batch, a screen that forgot the poles, and steps rounded down.

`tests/exclusion.rs` and four unit tests now catch 12 of the 15. The tester above doesn't catch the other three either:

- Without the shift inside the band, the witnesses' lesser losses there seem to make up for it.
- Without the test for a squared voltage that isn't a number, the test of the arriving flows still refuses it.
- With a mesh's largest currents taken from the centre alone, other slack seems to cover the gains.

### Left open

- The referee found three summaries of thin areas too ill-conditioned to draw from. On those areas the earlier code
  does the same once, gives no summary once, and passes once.
- Twelve of 228 areas were refused as too rigid. The earlier code refuses the two that were compared.
- Without fused multiply-add, `check` refused six of eight summaries made with it. The earlier code refuses most too.

## A third review, of laterals, meshes and classes

The network proof, the energy links, `check` and the outer bound were all rewritten after `fc1ba1d`. This is a model's
review too, by one that wrote none of that. It ends at the commit "Pack a summary once, and spare small work in every period".

### Derived again from the code

- **Network:** the rows and twists, the split into meshes, an edge's variance and the swings, the signed gains, the unit,
  laterals, junctions, the tube, both bounds on a current, the shortfall, pulls, and the rounding allowances.
- **Energy:** the accounts, the poles' gains and sag, the first release's columns, `covers`, and the fallback's check.
- **`check`:** every facet, link, pull and outer side that it accepts is proved afresh. All else must be equal, but for
  `quality`, a larger `error_mva`, and 0.1 kVA in figures that don't bear on safety.
- **Outer bound:** the stores' ranges, caps, the core's totals, short loops and the feed's disc.

### Tested

| test | size | result |
| --- | --- | --- |
| `tests/shapes`: two witnesses levelled on one limit, which lies 10⁻⁸ inside their worst blend under the worst forecast error | 39,000 limits before the first fix below, and 945,000 after | 22 networks failed, then none. In four trials of five the proof accepts a limit 0.001 further out |
| the referee's `safety`, on every generated kind and on 118 small areas with awkward stores | 162 verdicts, 368,000 points. Nine had ample stores | none unsafe. One more set was too ill-conditioned to draw from |
| dispatches spoilt by the stated errors: loads in eight directions, and all, some or no plants short | 54 areas, 1.6 million power flows | no voltage or current limit broken |
| reserves, end charges and limits on the exchange, replayed apart | 35 areas | all held |
| `outer` and `error_mva` against Ipopt | 9 strained areas, two periods each | both held |
| summaries made with AVX-512 and checked with AVX2 | 18 areas | all accepted |
| mutants that are not in the project's list | 23 | 19 caught, one of them only after `tests/shapes` gained series capacitors |

### Found

| finding | fate |
| --- | --- |
| **Unsafe.** A mesh that hung from another took the outer root's squared voltage. Under forecast error a witness passed a current limit by up to 2%. The reference had the right voltage, and the tests still passed | Fixed. `tests/shapes` fails without the fix |
| `check` refused 5 of 13 summaries that `fc1ba1d` made of small street grids | Fixed. One of 108 that were tried afterwards still failed: the unit counts the swing of a mesh's root twice. The reviewer gave forecast error a second sweep, as the reference has, and all of 115 then passed. The upgrade tests hold both cases |
| The terms were held only against the reference, which shares their formulas | `physics/tests/terms.rs` holds them against their definition |
| Plants that fall short can take the exchange past its own limit, and verification may then pass with a higher exchange | Left so, and the docs say it |
| A reading that `covers` accepts leaves `plan`, and `outer` in three periods, as they were for the old charge | Left. It doesn't bear on safety |

The reviewer first blamed the refusals on the disc round a mesh's box. Switching that off changed nothing: the edges' bounds
were within the old ones, and the corners' were up to 16% beyond.

After a failure, the reference's term for a mesh's edge became one disc in place of one for each end of the band. The new disc
holds both, and is the one that the derivation gives, so the test is no weaker.

### Not checked

- Four mutants survive: no backlash in a lateral, no rounding of its voltages, no rise from a fall in the unit, and `confirm`
  ignoring a missing pull. The code is right by derivation, and the last has since been given a test.
- The rounding allowances were counted by hand, and not by a tool. The energy links have no mutants.
- The tracer, the summariser and the searches for prices are not trusted, and were not read. Nor were `packed` and `spool`.
- The second sweep for forecast error is the reviewer's own, so it has had the tests and no review.
- No network had over 400 buses, and all were MATPOWER cases.

## A fourth review, of segments, strands and rings

This is a model's review, by one that wrote none of the code. It ends at the commit "Say baseline, boundary and triangulation".
It derived again the segments and their rounding, the laterals' misfits and ε, the two rises, the meshes' residuals, strands,
the ratings' screen and rings. It also read `Leeway::gains` and `witness/lanes.rs`. It found no unsafe set.

| test | size | result |
| --- | --- | --- |
| `tests/shapes`, with rings of up to 24 buses, parallel branches, negative r and x, phase shifts and a band of ±0.1 | 38,000 networks, 513,000 limits | every blend beyond a limit caused a pull. The nearest exchange among those solved twice used 0.9995 of its bound |
| the middle of every edge, solved | 6,060 cases, as rings and as strands | all within their deviations |

Two thirds of the first row, and all of the second, had the tests of looseness switched off. Every mesh that can be a ring was one,
or else every mesh had the longest strands, and every subtree that can be a lateral was one.

At first some exchanges missed their bounds by far. Newton's method had found a collapsed solution, with a voltage of 0.23 pu at most.
Those 1,904 blends were solved again by the grid's own iteration, and all held.

| finding | fate |
| --- | --- |
| The test of the tube's rise left out a lateral's upward misfit. It matters only where the rise is within that misfit of its bound | Fixed, with a test |
| A coupler that closes a ring of loads multiplies the ring's rounding. The exchange's error was 17 kVA on 100 MVA, 127 times the thorough proof's | Fixed, with a test. Such a ring takes its outline. None of 200 generated rings does |
| The test of unsettled meshes had come to check only the last mesh | It checks each in turn |

The junctions' test is as strict as before. The idle device changes no tolerance, and no thorough proof's meshes.

Not checked: the two fixes and the rewritten test have had no review, and the mutants were not run. Rounding was counted by hand.
The solved networks were small, and the outer bound, the energy links and `check` were not read.
