# lower-ratings-called-renumbering

State: open. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A case that only lowered every rating by a tenth was refused as renumbered, so 90 MVA was scheduled on a branch of 81.
- **Cause:** Two like transformers went from 100 and 90 MVA to 90 and 81, and a rating was taken to identify its bus.
- **Fix:** In a file where most branches have new figures, a bus whose branches keep their ends and impedances has stayed. A first try did so wherever one like branch had a new rating, and `no_export_moves_a_reference_of_any_kind_unnoticed` showed that it missed twins that trade numbers.
- **Cost:** Unnamed twins that trade numbers in such a file are not noticed, unless other buses move too. If only a few ratings change, and one takes its twin's, that still looks like a trade, and is refused.
- **Test:** `tests/bugs/networks/lower-ratings-called-renumbering.py`, which fails on `215113ca`. With `--only-twins` it is an expected failure: that file can't be told from one in which the twins trade numbers and one is rated anew.
