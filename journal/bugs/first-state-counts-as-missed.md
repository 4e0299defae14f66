# first-state-counts-as-missed

State: fixed. Rank 3.

- **Found by:** a model, on `f5d75711`.
- **How it showed:** A source was cut off within a minute of the gateway's start, and the area was then wiped. It held for a missed move, though its gateway had the last state. That was 2 runs in 12 of `dead-link-overrules-later-row.py --wipe`.
- **Cause:** A move is dated when the area takes it, which is after its source sent it. Only an interrogation that happens to follow the delivery confirms it.
- **Fix:** The gateway interrogates again once a copy has first taken a state. Side by side, 5 of 16 runs failed before, and none of 32 after.
- **Cost:** One more interrogation then, and when a point turns valid again. A later move is still confirmed only by the next round.
- **Test:** `a_state_is_asked_for_again_once_the_area_has_first_taken_it`, in the gateway, and that script.
