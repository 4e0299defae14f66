# first-state-counts-as-missed

State: fixed. Rank 3.

- **Found by:** a model, on `f5d75711`.
- **How it showed:** A source was cut off within a minute of the gateway's start, and the area was then wiped. It held for a missed move, though its gateway had the last state. That was 2 runs in 12 of `dead-link-overrules-later-row.py --wipe`.
- **Cause:** By reading, a move is dated when the area takes it, which is after its source sent it. Only an interrogation that happens to follow the delivery confirms it.
- **Fix:** None was tried. The gateway could interrogate once the area has taken a move.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/first-state-counts-as-missed.py`, which may hold by chance.
