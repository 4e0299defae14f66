# replay-keeps-older-event

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Of two replayed events, the older was taken and the newer rejected: 147% for 8 s.
- **Cause:** An event's tag was raised to the last interrogation's time, and then compared with the next tag.
- **Fix:** Tags are compared with tags. A move that is dated before the last answer asks for an interrogation.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/replay-keeps-older-event.py`, which the tester saw fail on `7cef2689`. Also
  `a_replay_of_events_leaves_the_last` in `crates/gateway/src/tests/inputs.rs`, which uses the new messages and so was not run on the old
  code.
