# deliver-as-root-is-lost

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** Root ran `flexgate deliver` with the umask 027. After 60 s it said that there was no answer, and the outage wasn't in force.
- **Cause:** The area's user couldn't read the request, and removed it unanswered.
- **Fix:** `deliver` writes files that the folder's users can read. A request that can't be read is answered with the cause.
- **Cost:** None.
- **Test:** `a_request_that_cannot_be_read_is_answered`, and `tests/bugs/deliveries/deliver-as-root-is-lost.py`.
