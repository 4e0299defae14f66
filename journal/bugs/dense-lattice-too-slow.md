# dense-lattice-too-slow

State: open. Rank 2.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** Eight periods of a street lattice took 51 CPU s at 2,017 buses, and over 170 s at 2,115, with 1,697 loops. Other areas of that size take under 2 s. Lattices of 2,745 buses and more are refused for too many loops.
- **Cause:** Not traced. The refusal is the stated limit on elimination steps, which a better order would meet.
- **Fix:** None yet. To raise the limit alone would turn a quick refusal into a wait of many minutes.
- **Cost:** None.
- **Test:** None in CI. `bench/other_grids.py OUT --kinds lattice --least 2000` writes such areas.
