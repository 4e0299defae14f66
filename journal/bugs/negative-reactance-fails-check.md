# negative-reactance-fails-check

State: fixed. Rank 2.

- **Found by:** its developer, before any release had it, by a new test that holds each witness's recorded exchange against a power flow.
- **How it showed:** In 18 of 800 seeds of random networks, a recorded exchange was up to 2.5 kvar off, where 0.3 was stated. `check` refuses such a summary, and says that the area's files have changed.
- **Cause:** The comparison prover's own power flow solved for the curves as if a negative reactance were 0, but then stepped across the true one. So it settled beside the solution wherever a Q(U) plant hung behind a series capacitor or a star's leg. No bound rests on that flow, so the set was safe.
- **Fix:** That step takes the curves' last flow, as the boxes do.
- **Cost:** None.
- **Test:** `each_witness_makes_the_exchange_on_record` in `crates/certificate/src/comparison/tests/proofs.rs` fails without the fix.
