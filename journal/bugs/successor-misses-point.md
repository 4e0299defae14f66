# successor-misses-point

State: fixed. Rank 1.

- **Found by:** the model that caused it, in `ec6e7c8f`. No release has it.
- **How it showed:** A standby was down while a breaker opened and its point turned invalid. As the successor, it had valid outputs at 125%.
- **Cause:** Once points left `switching.csv`, the registry no longer witnessed their moves.
- **Fix:** The witness has the time of the last move. A copy whose record lacks it holds until every point has been confirmed since. That
  alone held a successor until the next interrogation, so a gateway now asks its sources when a copy comes online.
- **Cost:** A successor that has missed a move waits for any invalid point.
- **Test:** `tests/bugs/gateway/successor-misses-point.py`, which failed without the fix.
