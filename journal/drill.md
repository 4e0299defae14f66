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

Each look for readiness costs the leader an overview of the fleet. At 50 looks a second the drill
itself used 0.17 of a core throughout a storm, so it now waits 10 ms plus 0.5 ms for each area left.

## Slow areas

A slow area first slept in proportion to the wall time since it last woke. That multiplied a pause,
or a wait for its other threads, by up to 100. It now uses the thread's processor time, and gives up
its [turn](turns.md) while it sleeps. On an idle core the two agree.

## The checker

A general linearizability search over 380 clients with unanswered calls is exponential, and would
need a model of the ledger, which is the logic that the checker must not share. Each promise instead
compares windows: "surely before" and "possibly between". That is sound but not complete. An
unanswered withdrawal, for one, excuses any later fallback of its area.

Tests that timed their faults ("pause for 4 s") would fail on a slow machine, so `wait` and `heal`
rows order a scenario by what has happened.
