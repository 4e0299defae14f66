# old-count-silences-live-area

State: fixed. Rank 3.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A follower stopped while an API client had been quiet for 52 s, and returned as the others restarted. The client was found silent 16 s after its last call.
- **Cause:** A start resumes a count of any age, and the largest stands. Only a start, a withdrawal or a summary voids it. flexgate's own areas send heartbeats, which are heard in time.
- **Fix:** Each count carries the number of its spell, which rises when the area is heard after over 20 s. The later spell stands, and within one the larger count. A count of an earlier pulse no longer displaces a later one's, and a new leader no longer drops the calls of its first round.
- **Rejected:** Cutting an old count to 25 s would let outages [hide a dead area](outage-hides-dead-area.md) again. So could letting the latest round stand, under a leader from an empty disk. A spell rises only on a call that was really heard.
- **Cost:** An area that has ended a spell stays in the counts until its next summary. The spells follow the counts in the calls and in `state/silences`, and may be absent.
- **Test:** `tests/bugs/cluster/old-count-silences-live-area.py`, which fails on `c118aa5a`.
