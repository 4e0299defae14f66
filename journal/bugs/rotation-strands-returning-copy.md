# rotation-strands-returning-copy

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area's certificate was rotated while one of its former machines was down. That copy then failed at every start and never left, so `pool drain --empty` didn't end.
- **Cause:** Only the area's own process can leave, which takes a valid key. A pool sends keys only to a machine with no folder for the area.
- **Fix:** A copy that the registry refuses stays up while another machine runs its area. It reaches the other copies through the machines, which know each other by the pool's key. So it passes on its documents, readings, points and proofs, and leaves as any other. The active copy asks the registry for it which proofs a schedule named. It is sent no key and no document.
- **Rejected:** Sending it the new key, since it may be the stolen copy. Shelving its folder unread, since it may hold a document that only got 202.
- **Cost:** It can't become the standby until it has left, which needs both named copies. If it is the only machine left for that, the status asks for `keys`.
- **Test:** `tests/bugs/copies/rotation-strands-returning-copy.py`. With `--owed`, the returning copy has the only copy of a document.
