# dense-lattice-too-slow

State: open. Rank 2.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** Eight periods of a street lattice took 51 CPU s at 2,017 buses, and over 170 s at 2,115, with 1,697 loops. Other areas of that size take under 2 s. Lattices of 2,745 buses and more are refused for too many loops.
- **Cause:** The refusal was the order of elimination. The time goes on the prover's set-up, on factoring in each of the tracer's steps, and on the outer bound.
- **Fix:** In part. An order of least fill now meets the limit at 3,000 buses, and saves a third of the tracer's products: [cliffs](../cliffs.md). A day at 682 loops went from 19 s to about 11. The prover now orders by least fill too. [What is left](../mesh-tail.md#what-is-left) still takes minutes.
- **Cost:** A lattice that was refused at once now takes minutes.
- **Test:** `a_lattice_that_defeats_minimum_degree_is_still_numbered`, and `work::lattice` for steps and proofs. `bench/other_grids.py OUT --kinds lattice --least 2000` writes such areas. No test shows what is left, since only a timed one could from outside. A bound on counted work, as in `work.rs`, is untried.
