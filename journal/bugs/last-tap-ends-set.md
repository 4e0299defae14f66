# last-tap-ends-set

State: open. Rank 3.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** An area with a 4 MW load behind a regulator had no summary: "found no dispatch that keeps the range of the taps". In pandapower its voltages were 0.969 to 1.01 pu, within limits of 0.9 and 1.1.
- **Cause:** The proof takes a regulator's bus to be in its dead band. So [the ends of the taps](../../docs/internals/regulators.md#the-ends-of-the-taps) are limits, though the voltage may be lawful beyond them.
- **Fix:** None. It needs a proof that also covers the fixed ratio of the last tap.
- **Cost:** A set stops where the taps run out, and an area that can't avoid that has no summary. `error_mva` counts what is left out.
- **Test:** None for the refusal. `outer_holds_the_states_in_which_the_taps_have_run_out` in `crates/summariser/tests/summaries/regulators.rs` shows such a set.
