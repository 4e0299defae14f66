# started-chp-told-nothing

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A `chp` started after the summary was named. It was told 0 MW, below its least of 0.8, and that passed.
- **Cause:** Lowering a plant's most to the proved one lowered its least too.
- **Fix:** Its most is never lowered below its least.
- **Cost:** None.
- **Test:** `a_machine_that_has_started_since_the_proof_gives_its_least` in `crates/area/src/runner/tests/margins.rs`, seen to fail with the fix taken out.
