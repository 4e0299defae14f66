# no-archive-by-default

State: fixed. Rank 3.

- **Found by:** a model that read the journal and the manual of 0.6.0.
- **How it showed:** An area with the default settings keeps no scheduled proof, so it has nothing to show an audit.
- **Cause:** `archive` is off unless it is set, as the guide's config does.
- **Fix:** An area that names no archive keeps one in `state/archive`. Once that passes 250 MB, the earliest cycles' proofs go, with the pages that only they need. An archive that the config names is never trimmed, and a standby with the default one doesn't count for an area with such an archive.
- **Rejected:** A default with no bound, which would fill a disk that was sized for 0.6.0. A folder beside `state`, which the area may not be allowed to write.
- **Cost:** Up to 250 MB for each area, one copy of its new pages in each cycle, and its input files in each saved proof. Trials keep none, so a drill's times are unchanged.
- **Test:** `tests/bugs/saved/no-archive-by-default.py`, and `the_earliest_proofs_go_with_the_pages_that_only_they_need`.
