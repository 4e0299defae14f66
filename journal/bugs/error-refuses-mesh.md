# error-refuses-mesh

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`, in three of 760 areas from an independent generator.
- **How it showed:** With a load error of 0.1, a street grid got "no dispatch keeps the current limit" of a branch that the worst error takes to 86%.
- **Cause:** The proof and the reserves bounded the error's currents by the plain M, which was four times too large there.
- **Fix:** Both use the junctions' matrix. [The entry on forecast error](../forecast-error.md) has the figures, and the like fault for plants.
- **Cost:** A mesh of 1,000 to 5,000 junctions now keeps that matrix too, of up to 256 MB.
- **Test:** `crates/summariser/tests/summaries/lattice.rs`.
