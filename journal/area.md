# The area process

## The problem

An area must withdraw on new input, work on the newest input only, verify and report every
schedule, and survive losing its disk at any instant. The promises rest on that logic, so it had to
run in the deterministic simulation, while the real process also polls files and runs threads.

## Decisions

**An agent over three traits.** `agent/` sees only the client, a `Disk` and a `Site`. Four loops
share one task: watch the registry, report, publish and declare. Abandoning work is dropping a
future, so a busy feed can't build a backlog and there is no queue to bound.

**The registry's list of owed results is the record, not the area's disk.** A saved result is only
preferred to a fresh one. So a full or wiped disk can delay nothing and lose no report.

**Evidence is spooled, and not synced.** The first version held each summary's evidence in memory,
and synced it before the submit. The guess was 1 to 4 MB. It is 10 to 25 MB, so a storm synced 7 GB,
and with its copies an area averaged 284 MB. Each period's page now goes to a file as it is proved,
and its small index is no longer synced either, since it is no use without them. A kill loses nothing. A power cut within seconds of the submit
can lose pages, which their digests show, and the result is then `unverifiable`.

**Polling, not inotify.** Linux allows a user 128 inotify instances by default, and a drill runs 380
areas. Polling adds 25 ms to an update on average, and works on network file systems. Looking at
eight files each time took 1% of a storm's processor time, so most looks now read only the folder's own stamp.

**The archive copies evidence files.** It first packed each cycle's evidence into one file, through several
copies in memory, and wrote it all again though a cycle with no new forecast shares all but a few pages with the
last. The price is that a proof is no longer one file.

**A coarse summary comes only when the full one is slow.** Five rules were considered:

| rule | why not |
| --- | --- |
| Always coarse first | Every cycle pays for it, though a warm start leaves about one period to prove |
| Coarse only when the gate is near | An area isn't told when a drill's gate closes, and a real gate can't be trusted to be late |
| Start the full one, and a coarse one beside it after 0.3 s | Used at first. In a storm nearly every area paid for both in full, since the two runs shared nothing, and a slow area split its time between them |
| Coarse first, on the same set-up, unless little is left to prove | Used next. It was 7% of a storm's processor time, and a further submit for each area |
| Start the full one, and a coarse one on the same set-up if its pace says over 2 s more | Chosen. A first version also made one after 3 s in the queue, which in a storm of 10 s was nearly every area again. That is now 15 s, so an early gate on a crowded machine finds more areas with nothing |

**An area has no mode for drills.** It once had, and that hid every fault in [live inputs](live-inputs.md).

**A bad network file withdraws, and a bad forecast doesn't.** The last good forecast is still roughly
true until its age limit. A broken `switching.csv` says that something changed, and not what.

**Verification decompresses only the witnesses that it blends.** Every area verifies at the same
moment, and a profile put a quarter of the time in unpacking about 60 witnesses a period to use a
handful. They are now compressed in fours. Device limits are worked out once a period, and device ids
matched once a day. CPU for `certificate::verify` on three areas of `generate --areas 8 --seed 77`,
as the median of 32 runs on a busy machine:

| area | before, ms | after, ms | evidence before, MB | after, MB |
| --- | --- | --- | --- | --- |
| a001 | 120 | 52 | 15.1 | 17.9 |
| a002 | 112 | 36 | 15.9 | 18.5 |
| a006 | 32 | 16 | 6.2 | 7.4 |

A period of a001 takes 189 kB with each witness alone, 151 in fours, 139 in eights and 122 all
together. Alone was no faster, within the noise. The search still runs to a miss of 2e-6 MVA: a looser
one could add up over 96 periods in a store's energy, past the 1e-3 that is allowed.

**An area doesn't pause before the next cycle's summary.** It once waited four times as long as its
result had taken, because a low priority seemed not to keep summaries out of verification's way. The
priority was never low. A drill started areas at niceness 15, and the solver then set 3 or 10 outright:
as root that raised it above verification, and for other users the call failed. The niceness is now
relative, and [turns](turns.md) put verification first.
