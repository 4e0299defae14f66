# lower-ratings-called-renumbering

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A case that only lowered every rating by a tenth was refused as renumbered, so 90 MVA was scheduled on a branch of 81.
- **Cause:** Two like transformers went from 100 and 90 MVA to 90 and 81, and a rating was taken to identify its bus.
- **Fix:** In a file where most branches have new figures, a bus whose branches keep their ends and impedances has stayed. A first try did so wherever one like branch had a new rating, and `no_export_moves_a_reference_of_any_kind_unnoticed` showed that it missed twins that trade numbers.
  Where only a few ratings change, buses that keep all else have stayed if one of their loads is exactly as it was, or if their ratings have changed by one factor. A load that turns up exactly at the twin overrules both.
- **Tried:** Going by the loads' shares, or by generators, limits or neighbours. The shares [let a real trade pass](traded-twins-pass-for-rerated.md), so we took all of these out.
- **Cost:** Unnamed twins that trade numbers in a file where most ratings are new are not noticed, unless other buses move too. If the ratings change by unlike factors and every load is new as well, nothing tells that from a trade. The file is then refused, and naming the buses settles it.
- **Test:** `tests/bugs/networks/lower-ratings-called-renumbering.py` fails on `215113ca`, and with `--only-twins` on `c118aa5a`. With `--new-load` as well it fails on 0.5.0.
