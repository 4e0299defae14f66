# wipe-forgets-open-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A breaker opened, its point turned invalid, and the machine came back with no `state`. Its summary counted on a plant that was cut off.
- **Cause:** The registry witnessed only a pair's moves.
- **Fix:** It witnesses a lone area's too.
- **Cost:** One write for each move. A wiped area that had points waits for its gateway.
- **Test:** `tests/bugs/gateway/wipe-forgets-open-breaker.py`, which failed without the fix.
