# last-amendment-stops-schedulers

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A file stood at amendment 9999999999999999999, and an administrator delivered it with no revision. No program could read the inputs after that, so no schedule came.
- **Cause:** A revision holds three 64-bit numbers, but only 19 digits of each were parsed.
- **Fix:** Every revision that can be held is parsed, wherever it was numbered. The registry refuses to number a file whose amendment is the very last.
- **Cost:** Programs of 0.6.0 still can't read such a revision.
- **Test:** `tests/bugs/deliveries/last-amendment-stops-schedulers.py`, and `every_revision_can_be_read_back` in `crates/ledger`.
