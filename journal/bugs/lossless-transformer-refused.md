# lossless-transformer-refused

State: fixed. Rank 3.

- **Found by:** a model developer, in writing a test.
- **How it showed:** A regulated substation's transformer with no resistance, as MATPOWER cases often have, was refused as one that "isn't a transformer".
- **Cause:** `Complex::is_normal` asks that both parts aren't zero.
- **Fix:** Only the impedance's size is tested.
- **Cost:** None.
- **Test:** `a_transformer_with_no_resistance_regulates` in `crates/grid/tests/inputs/taps.rs`. The tests in `crates/summariser/tests/summaries/tap_steps.rs` have such transformers too, and were seen to fail without the fix.
