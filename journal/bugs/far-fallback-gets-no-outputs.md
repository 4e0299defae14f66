# far-fallback-gets-no-outputs

State: fixed. Rank 3.

- **Found by:** a model developer, in testing the fix of `split-trade-jumps-band`. It was seen in a Rust test only.
- **How it showed:** Two 60 MVA batteries stood behind a regulated substation. For a fallback 30% beyond its set, `hold` often found no outputs, though idle ones were safe. So did `hold_singly` on the set's edge.
- **Cause:** Every lane of the tracer aims near the target, and all could end a little past a limit. With one dispatch for the band, the tracer also misjudges a guard at the far end.
- **Fix:** As a last resort, `hold` goes from a centre towards the target, as far as the judge allows.
- **Cost:** Up to eleven more judgements, where the search has failed. The result isn't always the nearest: at worst it was 8% further off than the set's edge.
- **Test:** `a_fallback_beyond_the_transformers_gets_safe_outputs_near_the_edge` in `crates/summariser/tests/summaries/tap_steps.rs`, seen to fail without the fix.
