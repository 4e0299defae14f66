# ring-summary-fails-check

State: fixed. Rank 2.

- **Found by:** a model tester, in one of 45 random areas, before any release had it.
- **How it showed:** `check` refused a fresh summary of an area with rings: a pole passed a rating by 0.3%. The referee found nothing unsafe.
- **Cause:** The rule for lines keeps the room on each bus's way from the interface, and skipped buses with no curve below them. In a mesh, those can be on the way to one. So it read what an earlier sweep had left, and the verifier got other lines than the prover had used.
- **Fix:** No bus of a mesh is skipped.
- **Cost:** None.
- **Test:** `lines_do_not_depend_on_what_a_prover_did_before` in `crates/certificate/src/comparison/tests/proofs.rs`.
