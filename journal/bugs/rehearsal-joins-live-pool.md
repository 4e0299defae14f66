# rehearsal-joins-live-pool

State: fixed. Rank 1.

- **Found by:** a model developer, by reading, while mending `rehearsal-feeds-live-area`.
- **How it showed:** A machine's folder was copied for a rehearsal, with `pool.toml` and `pool.key`. A list that was practised at the copy's API went to the live area.
- **Cause:** The machines' link checks only the pool's key, and a machine has no cluster of its own.
- **Fix:** A report says which copies are a rehearsal's. A machine that has only those counts one with only live areas as down, and the other way round.
- **Cost:** A machine with no areas, or with both kinds, is taken for either.
- **Test:** `tests/bugs/copies/rehearsal-joins-live-pool.py`.
