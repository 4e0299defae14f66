# no-archive-by-default

State: open. Rank 3.

- **Found by:** a model that read the journal and the manual of 0.6.0.
- **How it showed:** An area with the default settings keeps no scheduled proof, so it has nothing to show an audit.
- **Cause:** `archive` is off unless it is set, as the guide's config does.
- **Tried:** None yet.
- **Test:** `tests/bugs/saved/no-archive-by-default.py`, an expected failure.
