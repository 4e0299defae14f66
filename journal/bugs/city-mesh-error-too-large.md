# city-mesh-error-too-large

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A city of 522 buses and 459 loops had an error of 6.3% at the median, where 5% is required. It keeps 0.99 of its region.
- **Cause:** `outer` had a corner between two hints. The careful pass stopped after a stage that gained little, though prices that start far off need several.
- **Fix:** It goes on while the gap is wide. The error is now 3.6% at the median, and 6.1% at most. Aiming a second pass at what was left gained nothing.
- **Cost:** A strained street mesh of 2,836 buses took 32 s for 14 on a busy machine, and its error fell by only 0.3 points. Other strained areas took up to a fifth more.
- **Test:** `the_careful_pass_goes_on_while_a_gap_is_wide_though_it_gains_nothing` in `crates/certificate/src/outer/tests/bounds.rs`, and `tests/bugs/sets/city-mesh-error-too-large.py`. The Rust test failed with the fix taken out.
