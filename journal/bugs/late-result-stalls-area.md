# late-result-stalls-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area was reporting results from behind the horizon when the object store went down. It verified and followed no
  schedule until the store was back. In the same way, one old proof kept all later ones out of the archive.
- **Cause:** `Report` reads the store too, and was tried for ever. So was the archiver's `Receive`.
- **Fix:** An old result gives way to a new cycle during both of its calls. The archiver waits 15 s for a schedule, goes on to the later
  proofs, raises a `fault` and tries again. Its script then showed a third wait: a start looked for the schedules still in force, and made
  no summary meanwhile. It now gives one up after two tries of 5 s, between which the registry has answered.
- **Cost:** While the store is down, each such old proof delays a new one by 15 s.
- **Test:** `late-result-stalls-area.py` and `old-proof-blocks-archive.py` in `tests/bugs/saved`, which fail without the fix.
