# fan-in-starves-schedulers

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Schedulers on 20 Mbit/s links, with 38 MB of summaries to fetch, carried three times that and published nothing.
- **Cause:** The ping to a client's replica queued behind the transfer, so an idle replica always answered first. Each move dropped every call under way.
- **Fix:** A client reads its connection's progress from the kernel, and stays while a transfer holds up the ping. The limit on an attempt, and the connection's own limit on silence, wait for it too. Pinging on a second connection would still have lost the race at each dropped packet.
- **Cost:** A replica that falls silent during such a transfer is left after 2 s, not 0.3 s.
- **Test:** `tests/bugs/serving/fan-in-starves-schedulers.py`, which failed on `0e0760a`, and `a_transfer_that_holds_up_the_pings_is_sent_once` in `crates/protocol/tests/retry.rs`. The Rust test failed with the fix taken out.
