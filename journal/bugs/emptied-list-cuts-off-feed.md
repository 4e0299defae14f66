# emptied-list-cuts-off-feed

State: fixed. Rank 2.

- **Found by:** a model tester, on [the new rule for spare columns](../spare-columns.md). No release has it.
- **How it showed:** After the upgrade, a feed's unknown label was refused as soon as its list filled or emptied, and the area held.
- **Cause:** A column was excused only under the very doubt that it had in force, and a list with no rows has another.
- **Fix:** Any doubt of the name alone excuses any other. A date under a name such as `last_test_date` is only such a doubt.
- **Cost:** A label that is blank in every row of the file in force is still refused when it fills. Excusing it would let any new feed's `stillgelegt` in.
- **Test:** `tests/bugs/inputs/emptied-list-cuts-off-feed.py`, also with `--ending` and `--dated`, and `a_file_in_force_excuses_only_its_own_unknown_columns`.
