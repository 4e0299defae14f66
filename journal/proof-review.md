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
