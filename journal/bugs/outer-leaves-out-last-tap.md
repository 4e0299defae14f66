# outer-leaves-out-last-tap

State: fixed. Rank 2.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** With a regulator at its last tap, pandapower found a lawful exchange 3.29 MVA outside `outer`. The summary said that at most 0.389 MVA was left out, and the verifier confirmed it.
- **Cause:** The outer bound took a regulator's dead band and the ends of its taps as limits.
- **Fix:** It [leaves the ratio free](../../docs/internals/regulators.md#the-outer-bound).
- **Cost:** On the tests' areas with short taps, the median set went from 90% of `outer` to 73%. [The sets still stop there](last-tap-ends-set.md).
- **Test:** `outer_holds_the_states_in_which_the_taps_have_run_out` in `crates/summariser/tests/summaries/regulators.rs`.
