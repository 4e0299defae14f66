# curve-bend-halves-range

State: open. Rank 3.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** With flexible plants at unity up to half power and then down to 0.95, four areas' sets left out 12 to 69% of their range of P at noon. All of it is curtailment.
- **Cause:** A set uses [one straight stretch](../../docs/internals/curves.md#flexible-plants) of each Q(P) curve.
- **Fix:** [The proof by comparison networks](../comparison.md) bounds a curve by lines, so a blend may cross its knees. A network that it doesn't take, such as a street grid or one with a P(U) curve, still uses one stretch.
  Before that we tried the two ways that need no new proof, by restating the plants in the files. These are ranges of P in MW at noon, in generated areas of 600 buses:

  | a set uses | radial | rings | weak feeders | why it fails |
  | --- | --- | --- | --- | --- |
  | The top stretch, as now | 56.1 | 55.0 | 16.6 | |
  | The chord, with the bend as an error | 58.5 | 57.7 | 22.1 | The bends sum to 1.9 to 3.0 Mvar, about ten times what a set may miss by |
  | The lower stretch | 56.3 | 57.1 | 22.7 | Every schedule would curtail 4.6 to 7.6 MW |

  A device at the same bus could make up the bend exactly. That would pass the script, but only 15 to 29% of those plants have a battery beside them.
  **Not built:** cells that each keep to one stretch, with the centre, the poles and a seam of witnesses at the knees. The network's proof would stand, but the tracer, the layout, the stored positions and the verifier's check of curves must change.
- **Cost:** None. The set is safe, and `outer` holds the whole curve.
- **Test:** Its script in `tests/bugs`, and `so_they_do_on_a_tree_which_needs_no_cap` in `crates/summariser/tests/summaries/curves.rs`.
- **Still open:** A street grid, or an area with P(U), offers nothing below the bend. `tests/bugs/certify/curve-bend-halves-range.py --p-of-u` shows that, as an expected failure.
