# umlaut-area-gets-no-standby

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An area called `Süd` never got a standby.
- **Cause:** `read_name` made a character of each byte.
- **Fix:** It reads UTF-8.
- **Cost:** None.
- **Test:** `tests/bugs/copies/umlaut-area-gets-no-standby.py`, and `a_copy_of_any_name_is_reached_but_only_from_its_own_kind_of_cluster`.
