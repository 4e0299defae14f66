# lower-ratings-called-renumbering

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A case that only lowered every rating by a tenth was refused as renumbered, so 90 MVA was scheduled on a branch of 81.
- **Cause:** Two like transformers went from 100 and 90 MVA to 90 and 81, and a rating was taken to identify its bus.
- **Fix:** In a file where most branches have new figures, a bus whose branches keep their ends and impedances has stayed. A first try did so wherever one like branch had a new rating, and `no_export_moves_a_reference_of_any_kind_unnoticed` showed that it missed twins that trade numbers.
  Where only a few ratings change, we first held that the file can't be told from a trade. But a trade takes each bus's load, generators, limits and neighbours along, and these stayed.
  So buses have stayed if they keep all but their ratings, a move would need a new rating too, no load went along, and one of those four speaks against the move. Loads count by their shares, since a season scales them all.
- **Cost:** Unnamed twins that trade numbers in such a file are not noticed, unless other buses move too. Twins that simply swap ratings are still refused, and so are twins that nothing but their ratings tells apart: a trade gives that very file.
- **Test:** `tests/bugs/networks/lower-ratings-called-renumbering.py`, which fails on `215113ca`. With `--only-twins` it fails on `c118aa5a`, as does `a_branch_may_take_its_twins_old_rating_if_their_buses_can_be_told_apart`.
