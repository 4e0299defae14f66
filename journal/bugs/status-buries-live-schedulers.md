# status-buries-live-schedulers

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** With both schedulers cut off from the leader alone, `status` listed none, and dropped their alarms.
- **Cause:** It asked one replica.
- **Fix:** It and the console join all serving members' answers. Schedulers still choose the active one by one replica's word.
- **Cost:** None.
- **Test:** `tests/bugs/reports/status-buries-live-schedulers.py`, which failed without the fix.
