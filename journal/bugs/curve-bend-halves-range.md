# curve-bend-halves-range

State: open. Rank 3.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** With flexible plants at unity up to half power and then down to 0.95, four areas' sets left out 12 to 69% of their range of P at noon. All of it is curtailment.
- **Cause:** A set uses [one straight stretch](../../docs/internals/curves.md#flexible-plants) of each Q(P) curve.
- **Fix:** None. Taking the bend as an error at every witness would, by our estimate, take 1 MVA off each side of the worst set, and so leave out its plan.
  It needs a gap for each edge, as Q(U) has. The tracer, the stored witnesses, `dispatch` and the outputs across the band must then all follow a bent curve. That was not built.
- **Cost:** None. The set is safe, and `outer` holds the whole curve.
- **Test:** Its script in `tests/bugs` is an expected failure.
