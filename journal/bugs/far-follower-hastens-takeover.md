# far-follower-hastens-takeover

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With a follower 0.4 s away, a takeover came after 7.8 s instead of 8.
- **Cause:** Notes were dated at the start of their round.
- **Fix:** A claim also waits for 8 s from when the leader got the note.
- **Cost:** None. With quick links, takeovers came after 8.1 to 9.1 s.
- **Test:** `tests/bugs/cluster/far-follower-hastens-takeover.py`.
