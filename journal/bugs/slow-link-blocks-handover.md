# slow-link-blocks-handover

State: open. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With 100 to 300 ms between the machines and a new forecast every 0.3 s, a handover failed after 40 s, and said that the standby lacked its newest inputs.
- **Cause:** It does lack them. Passing on a document takes three or four round trips, and a proof as many, so the standby never catches up.
- **Fix:** None. The area runs on where it is, and a successor would hold. Excusing only late proofs was written and dropped, since the documents were late too in each case that we tried.
  A fix would have to send documents unasked, which changes the link's protocol.
- **Test:** `tests/bugs/deliveries/busy-feed-blocks-handover.py --far`.
