# override-keeps-outputs-past-waiting-standby

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** An override lost a switch of which the neighbour had never heard. Only a standby that lacked it ran the reporting area. The neighbour kept its line at 125% for the 110 s watched, with no alarm.
- **Cause:** Only an area's silence warned a running neighbour, and the standby wasn't silent.
- **Fix:** An area that has yet to confirm a tie also warns its neighbour by saying that it has no summary.
- **Cost:** After an override, an area holds while its neighbour can give neither a summary nor a result, even if no switch was lost.
- **Test:** `tests/bugs/saved/override-keeps-outputs-past-waiting-standby.py`, which failed without the fix.
