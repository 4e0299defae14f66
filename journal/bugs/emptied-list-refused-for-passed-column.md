# emptied-list-refused-for-passed-column

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`. No release has it.
- **How it showed:** `branch,closed,normal_position` got 200 with rows, and 422 as a header alone, so the area held.
- **Cause:** A list with no rows knew fewer names than one with rows.
- **Fix:** It knows each name that some cells would let pass.
- **Cost:** An unknown name that passed only by being blank is still refused, since a list that has lost its line ends has such names.
- **Test:** `tests/bugs/inputs/emptied-list-refused-for-passed-column.py`, and `a_header_alone_empties_a_list`.
