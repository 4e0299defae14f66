# dense-lattice-too-slow

State: open. Rank 2.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** Eight periods of a street lattice took 51 CPU s at 2,017 buses, and over 170 s at 2,115, with 1,697 loops. Other areas of that size take under 2 s. Lattices of 2,745 buses and more are refused for too many loops.
- **Cause:** The refusal was the order of elimination. The time goes on the prover's set-up, on factoring in each of the tracer's steps, and on the outer bound.
- **Fix:** In part. An order of least fill now meets the limit at 3,000 buses, and saves a third of the tracer's products: [cliffs](../cliffs.md). A day at 682 loops went from 19 s to about 11. The prover now orders by least fill too. [What is left](../mesh-tail.md#what-is-left) still takes minutes.
- **Cost:** A lattice that was refused at once now takes minutes. On one busy core, four of 2,526 to 2,974 buses and 2,039 to 2,405 loops each got a full summary of 96 periods in 116 to 196 CPU s.
  Two coarse ones took 33 and 38. That is within a cycle, but late for input that comes just before a gate. A larger lattice is refused as it is read.
- **Tried:** A refusal by size. No limit will do, since 0.4.0 certifies the lattice of 2,405 loops in 80 CPU s, well within a cycle. We then drilled that lattice, on a machine with three times too much load.
  Its first full summary came after six minutes. New weather 60 s before a gate left it on its fallback for that cycle, and every promise held. So its results are true, but late, and only speed can mend that.
  Fewer witnesses don't help. At 2,039 loops, 32 periods took 39, 36 and 36 CPU s at a `--tolerance` of 0.008, 0.03 and 0.1, in one run each.
  Nor would one faster kernel. In eight periods, the tracer's factoring has 25% of the time, the outer bound about 18%, and the prover's junctions 21%.
- **Test:** `dense_streets.rs` in the summariser has a safe set at 1,521 loops, that refusal, and an expected failure: four times the buses take eleven times the counted work.
  `bench/other_grids.py OUT --kinds lattice --least 2000 --areas 8` writes the areas above.
