# lossless-transformer-refused

State: fixed. Rank 3.

- **Found by:** a model developer, in writing a test.
- **How it showed:** A regulated substation's transformer with no resistance, as MATPOWER cases often have, was refused as one that "isn't a transformer".
- **Cause:** `Complex::is_normal` asks that both parts aren't zero.
- **Fix:** Only the impedance's size is tested.
- **Cost:** None.
- **Test:** `a_transformer_with_no_resistance_regulates` in `crates/grid/tests/inputs/taps.rs`, seen to fail without the fix. Its first draft did not, since a phase shift gave the impedance a real part.
