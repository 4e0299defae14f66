# The console

**No build step.** The pages are five plain JavaScript modules, embedded with `include_str!`. A
framework would have put Node.js between `cargo install` and a working program.

**Charts are drawn on the server**, by the same crate as `flexgate plot`, and shown as images, so
nothing in an SVG can run. Projecting a period's facets takes a few dozen small linear programs.
Applying the links as well needs the whole day in each program, so the charts leave them out, and
show the slice at the scheduled energy beside the widest set.

**Polling once a second, not a stream.** One overview of 380 areas is small, and a poll that fails is
exactly what "this data is old" needs. It loaded in 0.34 to 0.38 s: three loads in headless Chromium,
from navigation to the first tile. A first draft would have rebuilt the page on each poll, which
drops the keyboard's focus. The page now changes only the nodes that differ, and a test holds the
focus across an update.

**A bearer token in the address's fragment, not a cookie.** No request is authorised by default, so
another site can't forge one, and the token reaches no log.

## A wrong test

The first test of a killed leader expected another replica to lead. `up` restarted the dead one in
23 ms, it caught up, and it won the election half a second later, which is correct. Hiding its
config made `up` give up on it. The test now holds the restart back with a pipe in place of the
config, and also checks the alarm, the next cycle, and the replica's return as a follower.

## What is in force

The overview says what the *next* gate would do, so a paused area that was on fallback showed as stale, and "On fallback 0". The
console now reads each schedule once, and that comes first. A straggler's time moved into the ledger: kept in the console, it would
have been lost on a restart, and wrong whenever no page was open.

Replicas name a leader for a while after it has gone, and a leader for a while after its majority has. So the alarm also
counts the replicas that serve, and a read that succeeds overrules it.

Certificates' ends come from the replicas, which see every caller's. No role has to report its own.
