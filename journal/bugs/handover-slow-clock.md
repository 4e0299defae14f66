# handover-slow-clock

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A handover from a machine that was an hour slow said that every certificate was revoked. The seller's newest still worked.
- **Cause:** It revokes those that were issued before this machine's time.
- **Fix:** It is refused while that clock is over 5 s behind every replica that answers. Taking the registry's time would have revoked the buyer's certificate too, if the same machine signed it.
- **Cost:** One round of pings. `admin revoke` is never held up so: it also names each certificate that the authority's folder records.
- **Test:** `tests/bugs/reports/handover-slow-clock.py`, seen to fail without the fix.
