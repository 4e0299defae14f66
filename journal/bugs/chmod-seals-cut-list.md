# chmod-seals-cut-list

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.5.0.
- **How it showed:** A job wrote `outages.csv` in place, died between two rows, and then ran `chmod`. The battery that the list had lost was used again.
- **Cause:** The area guessed from a file's dates whether it had been written in place, and `chmod` moves one of those.
- **Fix:** A [document](../area-documents.md) in the folder counts only once its writer has made its marker. A plain list is refused, and the area holds.
- **Test:** `a_list_in_the_folder_counts_only_once_it_has_its_marker` in `crates/area/src/runner/tests/queues.rs`.
