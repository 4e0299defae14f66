# failed-log-line-blinds-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After the log's disk was full for 2 s, no input was noticed again. The line went to 172%, and `/health` stayed 200.
- **Cause:** `tracing_subscriber` reports a failed write with `eprintln!`, which panics on the same stream. It killed the thread that watches inputs, and nothing watched that.
- **Fix:** A failed log write is dropped. A third thread watches the watcher, and its death ends an area or a scheduler, as does that of the scheduler's other tasks. A replica ends if one of its standing tasks panics, its store's included. A reader that panics has refused its file. I decided against ending the process at every panic: one bad request could then stop every replica.
- **Cost:** Two more idle threads in each area and scheduler. Lines that can't be written are lost.
- **Test:** `tests/bugs/inputs/failed-log-line-blinds-area.py`, which shows the bug on `0e0760a`. No test kills the watcher itself.
