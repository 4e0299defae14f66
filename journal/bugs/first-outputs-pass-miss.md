# first-outputs-pass-miss

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With 30% less sun, scheduled outputs missed their setpoint by 0.636 MW, where the summary claimed 0.024.
- **Cause:** Only the cheapest search knew that the summary had held plants firm. Where it gave up, another search used their whole range, and nothing compared the outputs with `miss`.
- **Fix:** [One judge](../outputs-keep-claims.md) that has the claim grants scheduled outputs, and every search gets the firm figures.
- **Cost:** The evidence has up to 57 more bytes, which 0.6.0 skips. Outputs for a summary of 0.6.0 stay firm, but only their swing is judged.
- **Test:** `tests/bugs/outputs/first-outputs-pass-miss.py`, which fails on 0.6.0, and `crates/area/src/runner/tests/closed_loop.rs`.
