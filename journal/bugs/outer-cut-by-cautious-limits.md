# outer-cut-by-cautious-limits

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Exchanges that kept every stated limit lay 5.7 MVA outside `outer` with an angle limit, and 1.8 MVA with a regulated transformer.
- **Cause:** The readers put sufficient current limits in their place, and the bound took those as necessary.
- **Fix:** A day also has `OuterLimits`, which the stated ones imply, and only the outer bound reads them. [The internals](../../docs/internals/substations.md#outer-limits) derive them. Older evidence keeps its own rule.
- **Cost:** `error_mva` is larger there. It is also loose where an angle or the ends of the taps bind, and by about 6 MVA for two transformers of 50 MVA in all with unlike ratios.
- **Test:** Three tests in `crates/summariser/tests/summaries/stated_limits.rs`, each seen to fail without the fix.
