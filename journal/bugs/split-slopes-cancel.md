# split-slopes-cancel

State: fixed. Rank 2.

- **Found by:** a model reviewer, by reading, before any release had it.
- **How it showed:** With 20 Mvar of constant impedance behind one split busbar and −20 behind another, a witness's exchange was off by 7.7 times its proved bound. No limit's bound was wrong, and no wrong summary was found.
- **Cause:** The prover summed the busbars' slopes, and multiplied that by one dip of the interface's squared voltage. Each busbar has its own.
- **Fix:** With split busbars, each slope is first [widened to hold 0](../../docs/internals/substations.md#split-busbars). The verifier was right.
- **Cost:** A witness's error grows by at most the slopes times the square of half the band.
- **Test:** `so_it_is_where_their_loads_follow_it_in_opposite_ways` in `crates/certificate/tests/split.rs`.
