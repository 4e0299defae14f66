# spare-link-hides-trip

State: fixed. Rank 1.

- **Found by:** a model tester, on `b3e9b090`. The fix of [dead-station-never-fails-over](dead-station-never-fails-over.md) caused it.
- **How it showed:** A source was one server with two addresses, of which one link carries data at a time. One invalid point opened the second link, so a trip came there. Valid outputs put the line at 125% for 15.6 s, or for a whole round if the server hung up on the stopped link.
- **Cause:** All that the second link brought was dropped while the first one's last value was believed, though that link had been stopped. The gateway asked on the first link when the second connected, which can be before STARTDT has any effect, and noticed silence only at t1.
- **Fix:** A valid event that moves a state counts from either link. The first link is asked once the second is started. If it leaves a station's interrogation unanswered for 2 s while a second is started, its values of that station no longer bar the second's, which is asked again. That covers meters, and a server that acknowledges on a stopped link. When the first link fails, a started second one takes its place.
- **Rejected:** Closing the second link with the first, which was built: with `--closing` no link was started for 2.5 s. Dropping a silent first link: one dead station would end it again and again. Letting answers or measured values count from either link: a passive server's stale ones would count half of the time.
- **What remains:** With such a server the two links go on trading places every few rounds while a point is lacking.
- **Cost:** If a first server takes over 2 s to begin an answer while a second link is open, the second's values count until it does.
- **Test:** `tests/bugs/gateway/spare-link-hides-trip.py`, also with `--closing`.
