# stalled-log-freezes-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area logged into a pipe whose collector hung. It froze at its next line, and its files kept rows that loaded a line to 125% for as long as the test ran.
- **Cause:** Every role wrote to standard error from whichever thread logged. So did the panic hook, and a pool's machine for its areas. An area in a pool also wrote its standing to a pipe from its only async thread.
- **Fix:** Every lasting process queues its lines for one thread, up to 4 MiB, and drops the rest. Panics and the last error go the same way, and an exit waits 2 s at most. The standing is written off that thread. [The design](../log-queue.md).
- **Cost:** One idle thread in each process. Lines are lost while the queue is full, and the last few if the process is killed.
- **Test:** `tests/bugs/gateway/stalled-log-freezes-outputs.py`, `tests/bugs/gateway/no-role-waits-on-its-log.py` for replicas, schedulers and machines, and the queue's own test in `crates/flexgate/src/log.rs`.
