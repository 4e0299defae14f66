# abandoned-put-undoes-later-delivery

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A paused scheduler woke, read a `PUT` whose sender had given up, and undid a later outage.
- **Cause:** A request was dated when it was read, and handled though its sender had gone.
- **Fix:** A file is placed only if its connection is still open after the judgement. A request that is read just after a pause is dated from that pause's beginning.
- **Cost:** 10 ms for each `PUT` but a reading's. A proxy that holds a request back and keeps it open still passes for a sender.
- **Test:** `tests/bugs/deliveries/abandoned-put-undoes-later-delivery.py`.
