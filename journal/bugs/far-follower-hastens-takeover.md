# far-follower-hastens-takeover

State: open. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With a follower 0.4 s away, a takeover came after 7.8 s instead of 8.
- **Cause:** Notes are dated at the start of their round.
- **Test:** `tests/bugs/cluster/far-follower-hastens-takeover.py`, an expected failure.
