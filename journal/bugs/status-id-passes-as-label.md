# status-id-passes-as-label

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A battery whose `status_id` was `retired` was scheduled, and a line carried 124%.
- **Cause:** A name's first or last word made it a label.
- **Fix:** [Every word must be a label's](../spare-columns.md).
- **Cost:** An unlisted label needs `note_`.
- **Test:** `a_label_word_excuses_no_other_word_of_its_name` in `crates/grid/tests/inputs/spare.rs`, and `tests/bugs/inputs/status-id-passes-as-label.py`.
