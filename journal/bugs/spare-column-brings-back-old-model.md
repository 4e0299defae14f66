# spare-column-brings-back-old-model

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** An upgraded area had a spare `cos_phi` column. A new network's line-drop compensation was dropped: `passed` at 1.069 pu against 1.05.
- **Cause:** One newly refused slip had all files read as 0.4.0 did.
- **Fix:** Each new rule has a switch of its own, and only those that refuse the files are off. Each is tried alone, so one fault hides no other kind.
- **Cost:** Such an area reads a new model up to a dozen times. A rule that is off is off for all its elements.
- **Test:** `a_fault_that_is_waived_neither_changes_the_rest_of_the_model_nor_hides_another`, and `tests/bugs/networks/spare-column-brings-back-old-model.py`, which fails on `f5d75711`.
