# pool-hides-standby-without-proofs

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** The standby's archive was full. The pool said that the area was healthy and had a standby.
- **Cause:** The pool dropped every warning with the words "lacks its newest".
- **Fix:** A lack is [typed](../manifest.md). Each ends `has_standby`, and only silence and an archive that is making progress are left out of the area's trouble.
- **Cost:** `has_standby` is false until a new standby has the whole archive.
- **Test:** `tests/bugs/copies/pool-hides-standby-without-proofs.py`.
