# A pool that says only what it knows

**The problem.** Model testers found seven ways in which the pool trusted what one process had seen: two in the stream, one in a hung machine, three in `drain` and one in the forwarding of plain files. The options below were weighed by reading. Only the chosen ones were built.

## The stream, when no process answers

| option | why, or why not |
| --- | --- |
| An area waits a second before it exits | It narrows one race. A kill, and a reader that connects later, are left |
| The machine remembers each area's last event | It needs a standing stream from every area with no reader there, and a restart forgets it |
| **Read the files** | Chosen. They are what the promise is about |

The trap is that a reader ignores every incarnation below the highest that it has seen, and a restored registry counts afresh. One event from a machine that boots on an old disk would blind a reader for good. So files that no process vouches for are passed on only in two cases:

- The copy has claimed that incarnation since its machine started, and no other copy names a higher one.
- They hold no rows, no other copy is active, and the area is stopped or its process fails.

Rows in a folder that can't be written count as withdrawn, since the area couldn't have removed them.

**What is left.** After a machine's restart, a copy that can't reach the registry gives no event, so a reader goes on treating it as lost. Nothing on that machine tells its files from those before a restore.

## A machine's process that hangs

| option | why, or why not |
| --- | --- |
| The area exits | A false alarm on a loaded machine would withdraw hundreds of areas, and one with no standby would hold for nothing |
| The standby takes over when it can't reach the active copy | A cut link would look the same, and the registry is there to settle that |
| Only a systemd watchdog | It needs systemd, and a limit that is safe for a stalled disk is above the promised 15 s |
| **The area gives way, and the unit has a watchdog too** | Chosen. A false alarm costs a handover |

The beat goes by standard input, from the task that also passes connections on. A probe of the machine's socket would have tested only its worker threads. The area counts missed waits and not time, so a pause of the whole machine raises nothing.

## Plain files

| option | why, or why not |
| --- | --- |
| A deadline in the request | It needs two machines' clocks to agree |
| The area reserves a number | A restart forgets it, and the late file would then be a conflict, with an alarm that nobody need act on |
| **The area names the next number, and takes the bytes only if that still is the next** | Chosen. It keeps no state, and a takeover voids the number too |

A file that was overtaken is numbered again only while its sender waits, so it can't pass one that the sender gave after the answer.

## `drain`

Its exit status is what a script wipes a disk on. So a machine that nobody hears is an error, though it may well be dead: a reboot looks the same.
In a pool of two, one command served for both a restart and a removal. A restart must not wait for a stopped area, and a removal must. So `--empty` now works there too, and the plain drain checks all that it can without refusing a restart.
