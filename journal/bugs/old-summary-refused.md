# old-summary-refused

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `check` and `reprove` refused a summary of 0.1.0, of an area with rings and forecast error: one witness was "not pulled far enough".
- **Cause:** M depends on the order in which a mesh's buses are eliminated. Cutting meshes into strands had changed that order, also for the thorough proof, which then asked 0.11% more at one current limit.
- **Fix:** The checker takes the evidence's edition. For evidence 4 the thorough proof makes no cuts, and so has the old order. No slack was added, and every order gives a true M. Of 120 generated areas with errors, every summary that either release made was then proved. [0.1.0's own prover](first-release-proofs-refused.md) has since replaced that order.
- **Cost:** None.
- **Test:** `old_summaries_of_every_shape_are_proved_again` in `crates/flexgate/tests/upgrade/files.rs`, on summaries that both releases made. `0e0760a` refuses that of `rings`. The scripts for the summary and for the archive were run again, and hold.
