# old-count-silences-live-area

State: open. Rank 3.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A follower stopped while an API client had been quiet for 52 s, and returned as the others restarted. The client was found silent 16 s after its last call.
- **Cause:** A start resumes a count of any age, and the largest stands. Only a start, a withdrawal or a summary voids it. flexgate's own areas send heartbeats, which are heard in time.
- **Fix:** None has been built. Cutting an old count to 25 s would let outages [hide a dead area](outage-hides-dead-area.md) again. Counts could carry the number of their round, so that the latest stands.
- **Cost:** One gate on fallback.
- **Test:** `tests/bugs/cluster/old-count-silences-live-area.py`, an expected failure.
