# proof-in-neither-archive

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The standby's archive was full over a gate, and the active machine was then lost. The standby had deleted the proof
  from its `state`.
- **Cause:** It removed a shipped proof as soon as the active copy no longer offered it.
- **Fix:** It keeps that until it has lacked nothing of an offer of the archive that was listed later.
- **Cost:** A standby keeps spent proofs for about a cycle longer.
- **Test:** `tests/bugs/saved/proof-in-neither-archive.py`, which fails on `7cef2689`.
