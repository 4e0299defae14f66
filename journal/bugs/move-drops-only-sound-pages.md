# move-drops-only-sound-pages

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** One byte of the active copy's archived pages had rotted. A new standby got the damage, and the only sound copy went to `.left`.
- **Cause:** A leaving copy compared only the digests of the `.proof` files.
- **Fix:** Before a copy goes, each named one reads its pages of that copy's proofs, and takes from it those that only it has sound (`pair/mending.rs`). If both are damaged in one place, that is logged and the copy may go.
- **Cost:** Each move reads the whole archive once at both named copies, 10 s for each call.
- **Test:** `tests/bugs/copies/move-drops-only-sound-pages.py`, and `whatever_a_copy_lacks_is_told_and_never_lost` in `crates/simulation`, where the pages are within the proof. `pages_that_have_rotted_in_an_archive_are_mended_from_a_copy_that_goes` has them in files.
