# q-of-u-knee-refuses-area

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** An area with a Q(U) plant gets no summary, though a power flow finds it feasible.
- **Cause:** A knee anywhere in the band was taken to bend the exchange as much as one in its middle.
- **Fix:** In part. A refused day is tried again with [the gap's real peak](../../docs/internals/certificate.md#the-last-resort). The tester's area, with 0.3 Mvar, gets a set, and so does one with 0.25.
  One with 0.2 doesn't, though 0.122 would hold an exchange. A witness's outputs are straight across the band, so it needs room for the bend besides the swing. Outputs that bend too would mend that.
- **Cost:** A day with curves that has no proof is tried twice.
- **Test:** `tests/bugs/certify/q-of-u-knee-refuses-area.py`, and `last_resort.rs` in the summariser. The script with `--tight` is an expected failure.
