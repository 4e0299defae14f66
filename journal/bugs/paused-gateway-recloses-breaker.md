# paused-gateway-recloses-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A paused gateway woke with an old event in its socket, which beat the other gateway's valid point, at 147%.
- **Cause:** A state counted from when it was read.
- **Fix:** What is read just after a pause of over a second counts from the pause's start. The source is then interrogated.
- **Cost:** One interrogation for each pause.
- **Test:** `tests/bugs/gateway/paused-gateway-recloses-breaker.py`, which failed without the fix.
