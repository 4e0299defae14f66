# paced-feed-gaps-handover

State: open. Rank 3.

- **Found by:** a model tester, on the fix of [handover-revives-withdrawn-rows](handover-revives-withdrawn-rows.md). No release has it.
- **How it showed:** Two machines of a pool were 100 ms apart, and a feed changed an outage about once a second. In four runs of four, a move left 0.7 s with no rows. It also showed when one move came right after another.
- **Cause:** After any correction of the rows, `await_sharing` lets the note pass the standby, even one that is about to claim. That copy then holds until it has the noted document.
- **Fix:** None was tried. The successor could fetch that document before it claims. The fix that caused it stays, since that bug gave unsafe outputs.
- **Test:** `tests/bugs/copies/paced-feed-gaps-handover.py`, an expected failure that rests on a race.
