# A log that nobody waits on

**The problem.** A model tester hung the log's collector. An area then kept rows at 125% for 75 s, and a gateway for 33 s. Every role wrote its lines from the thread that logged, and a pipe holds 64 kB.

| option | why, or why not |
| --- | --- |
| Make standard error non-blocking | The flag belongs to the open file, which the shell, the service manager and every sibling share. It also cuts lines in two |
| `tracing-appender`'s lossy writer | Not built. As far as I know it, it bounds lines and not bytes, and the panic hook and a machine's relay of its areas' lines would still need their own way in |
| Wait a few milliseconds for each line | It keeps lines in step with what they report, but a slow collector would slow every process |
| **A queue of 4 MiB and one thread** | Chosen. It is about 80 lines |

Only the six lasting roles queue. A command's reader may be a pager, and its lines must keep their order among what it prints.

Three writes besides `tracing`'s could wait on the same collector, and now use the queue: the panic hook, which runs before a crashed area withdraws its outputs; the last `error:` line, which would have kept a dead process from being restarted; and a machine's relay of its areas' lines. An area's report to its machine, on standard output, moved to a blocking thread.

New lines are dropped rather than old ones, since the first lines of a stall are the likeliest to explain it.
