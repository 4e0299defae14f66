# hung-outputs-hide-trip

State: fixed. Rank 1.

- **Found by:** a model tester, on a build of 0.7.0. 0.6.0 has it too.
- **How it showed:** Only the share with an area's outputs hung, and a breaker tripped. The gateway never told the area, whose old summary was scheduled and passed.
- **Cause:** A gateway delivers only to a copy that answers its looks, and each look waited for the lock that the hung write held.
- **Fix:** A look waits only while rows are being replaced, and that doesn't yet count as hung. It then shows what is still known to stand.
- **Test:** `tests/bugs/gateway/hung-outputs-hide-trip.py`.
