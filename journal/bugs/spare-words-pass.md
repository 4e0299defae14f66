# spare-words-pass

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A battery whose `EinheitBetriebsstatus` was `Endgültig stillgelegt` was scheduled, and a line carried 124%. The first fix had only added words.
- **Cause:** A column passed unless a list forbade its name or its cells.
- **Fix:** [A column passes only for a listed reason](../spare-columns.md), and the forbidding lists are gone.
- **Cost:** An unlisted label needs `note_`. One in a running feed goes on passing, with an alarm.
- **Test:** `a_column_with_an_unlisted_word_never_passes` in `crates/grid/tests/inputs/spare.rs`, `tests/bugs/inputs/status-id-passes-as-label.py --unlisted`, and `upgrade-cuts-off-labelled-feed.py` beside it.
