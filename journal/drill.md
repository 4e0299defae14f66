# How a drill causes faults, and how it knows when an area is ready

A drill must run without root, beside other drills, against the commands that ship.

## Cuts

| option | why not, or why |
| --- | --- |
| Packet filters or network namespaces | They need root, or user namespaces that containers often forbid. |
| A switch inside the client | It would test a branch that no deployment takes, and skip TLS and HTTP/2 timeouts. |
| One relay in front of each replica | It can't tell who is calling: TLS 1.3 hides the client's certificate. |
| **One relay for each caller and replica** | Chosen. Each process dials only what its own config lists, so the address names the caller. |

Only areas that a cut names get relays of their own, and a drill with no cuts has none, so timings
are taken on direct connections. A relay holds bytes and delivers them when the cut heals. Dropping
them would corrupt the TLS stream, which a client notices at once. Holding them is what TCP does, and
it delivers old requests late, which is the harder case. A one-way cut here is kinder than a real
one in one respect: the open direction keeps flowing, where TCP would stall for want of ACKs.

## Ports

Binding port 0, closing it and passing the number on leaves a gap in which another drill can take the
port, and the gap reopens at every restart. The drill keeps a socket bound, with `SO_REUSEADDR` and no
`listen`. The kernel then gives the port to nobody else, the replica can still bind it, and while the
replica is down, callers are refused as they would be.

## Full disks and clocks

A small file system needs root to mount. `RLIMIT_FSIZE` can be set to zero on a running child and
lifted again, and fails every write. The error is `EFBIG`, not `ENOSPC`, and free space looks normal,
so the registry's reserve is left to its own tests.

Time namespaces don't move the wall clock. A preloaded library would move the history's timestamps
too, which the checker relies on. So the roles read one clock function, which adds an offset from a
file, and the history doesn't use it.

## Ready

The registry alone can't say that an area is ready. Just after a weather event or a restart it still
shows the old full summary, so a gate would close on it and the area would then withdraw. Each area's
status file names its process, the digest of its files and the version saved for them, and all three
must match. A `ready` gate also waits for restarts that were due before it.

An area with no feasible day holds a `ready` gate for its full ten minutes. Giving up early, when no
later row could change its input, gave the same schedule, but the gate's time is part of what a drill
promises. Only the wait before the first event ends when every area has answered either way.

Each look for readiness cost the leader an overview of the fleet, so the drill slept up to 0.2 s between
looks, inside the timed cycle. It now hears of each status file through inotify, and asks the registry once,
when every area claims to be ready. Only areas that are down or on other machines are polled for.

## The control system

Areas once had a mode for drills, with no live checks and no outputs, and a folder that stood for their stores.
It hid stale outputs, passes on an empty battery and readings that stuck, and it left the outputs out of the benchmark.
The drill now does a control system's work through the same files.

| choice | why |
| --- | --- |
| One inotify queue, not polling | Polling 380 folders every 10 ms costs a twentieth of a core, and adds that wait twice a cycle. |
| Stores move when `now.csv` appears | They first moved at `schedule.json`, which a busy area may skip when gates come close together. |
| A `ready` gate still waits for `schedule.json` | The timing then includes writing every output, as the earlier release's did. |
| Its own arithmetic for stores | The area's `stores_after` needs a factored network, and would agree with the area's mistakes. |
| Time comes from the outputs, not the registry | `spread` then needs nothing more. A silent area's period passes once any other has followed the next. |
| Switches are dated, and made by the administrator | Undated, a reading from before a switch was split as if after it. Under an area's keys, a switch would replace that area's last report. |

The meter was first read afresh in every period. The audit then found a section counted twice: an area that held its
exchange across a switch repeated the old figure under a new time. A held reading now keeps its time.
A section that nobody had moved was first left with its old time. An area that had aimed again then projected a
move that never happened, so it is now read with the area's own stores.

An area may save its next summary just before the new meter reading comes, as in service, so a crash in that moment leaves it an older fallback.
A switch doesn't wait for that reading. The drill's time stands still though, so it can date a reading after a switch that the reading doesn't show.
No true meter does that, so the drill then corrects its own reading, and gives the area 0.15 s to declare it.

The replay first ran against areas that did not yet aim again. It found the line at 132%, and outputs that
still named a section's battery after its tie had switched. It checks the whole day only where input changed after
the last gate: for every area, that would be 96 times the work.

## Slow areas

| option | why not, or why |
| --- | --- |
| The area sleeps, as it once did | It is a branch that no deployment takes. |
| A cgroup's quota | It needs root, or a delegated tree. |
| Stopping the solver's threads with `ptrace` | A stopped thread may hold the allocator's lock, and containers may forbid it. |
| Stopping the process by its processor time | At a factor of 1,000 it could no longer withdraw or report. |
| **The same, only while it solves and has nothing else to do** | Chosen. The solver's threads are those of a lower priority. |

Only the last was built. A stopped area would hold its [turn](turns.md) for a second, so the drill frees it.

## The checker

A general linearizability search over 380 clients with unanswered calls is exponential, and would
need a model of the ledger, which is the logic that the checker must not share. Each promise instead
compares windows: "surely before" and "possibly between". That is sound but not complete. An
unanswered withdrawal, for one, excuses any later fallback of its area.

Tests that timed their faults ("pause for 4 s") would fail on a slow machine, so `wait` and `heal`
rows order a scenario by what has happened.
