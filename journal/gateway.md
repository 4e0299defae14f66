# A gateway for control rooms

## The problem

A control room speaks IEC 60870-5-104. Areas offered CSV files, and a port and a token each. Inputs had no quality, and a killed
area left its outputs in place, with nothing to show that nobody kept them true.

## Choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| How do readings come in? | The gateway is the controlling station on a second link | Setpoint commands from the master, on one link: commands have no quality flags, and can't be interrogated after a restart |
| How does it reach areas? | The link between copies: a local socket, or the standby port | The files can't show that their writer lives. The HTTP API needs 70 ports and tokens, and a proxy to reach the standby. The cost is that the gateway holds the areas' keys |
| What vouches for an output? | An answer, for 3 s from when it was *asked for* | A stream of heartbeats, which a paused gateway would find waiting and believe |
| What does a slow master get? | A set of owed points, read when the window has room | A queue of values sends valid ones after they have lapsed. The cost is that a brief alarm may be missed |
| Who merges readings into files? | The area | A gateway that writes whole files must store every breaker, or forget one that is invalid at its restart |
| An unknown breaker? | Its last position stands, with an alarm | Dropping its row goes back to the network file. Stopping the area lets one auxiliary contact take it out |
| When do charges go? | Every 5 minutes, clear of the gate | Each change withdraws the summary, so an area with hundreds of stores would seldom have one |

The losers were reasoned about, and not built.

**The `iec104` crate (0.6.1) doesn't serve**, by a reading of its source. Its server asks for no client certificate, it queues
values behind the window, and one bad time tag fails a whole message. The link and the types needed are about 580 lines here.
Both ends are fuzzed with frames that are nearly right. The fuzzer is seeded, and not guided by coverage. A run of 21 million frames found nothing.

## What failed

- **Several frames in one TLS record** stalled c104 in both roles: it took the first, and timed out. Each frame is now a record of its own.
- **The standard's t2 of 10 s** is too long for c104 2.2.0, whose t1 is 2 s. The default is 1 s, which suits any peer.
- **c104 allows a point one type**, so it drops either the tagged reports or the untagged answers. Hence `tag_answers`.
- **An area that was down while a breaker moved** came back with outputs for the old network, and they were valid until it had the news
  and had checked them. They are now held back for that long.
- Three faults that looked like the gateway's were c104's, as each showed with no gateway. Its client sent no STARTDT on 16 of 40
  connections on a busy core. 2.2.1's client fails every TLS handshake. 2.2.0's server answers an interrogation with only its first frame.
  The tests use 2.2.1, repeat the STARTDT, and put a tunnel before its client. 2.2.0's client passed once with no tunnel.
- **`tests/bugs/gateway/takeover.py` failed once** beside the fixes of `reconnection-hides-cut` and two others, and left no log. Of 58 runs of 0.5.0, without
  those fixes, five failed, all in the same 20 ms: the shell that had started them in the background exited while their first copy was paused, and that copy died.
  That fits the SIGHUP that an orphaned process group with a stopped member draws. Doing so on purpose failed the script again. `test_bugs.py` gives each script its own session, so it can't happen there.
  With the fixes, 48 runs of 48 held, twelve at a time on three cores. So this is the likely cause of the first failure, but not a proven one.
  A wrong guess was that the script pauses the first copy before the second is ready. Starting the second at the last moment failed none of six runs.

## Measurements

`tests/bugs/soak/whole-day.py` ran 96 live cycles of three small areas, with the clocks jumping over the waits. It killed the gateway 18 times,
and killed or paused an area 24 times. All 288 results passed, and none of over 500,000 sightings of a valid output was stale.

A handover of a small area left its outputs invalid for about 30 ms, since the old copy stops vouching before the new one has written.

`bench/gateway.py` sends 70 real-size areas' 142,406 outputs a cycle. **The target of 2 s from a result holds on a quiet machine, and not on a starved one.**
The first five rows are a release build on 32 virtual cores of an EPYC, with how long those waited for their host in the whole run.

| run | cycles | worst delay, s | gateway's CPU a cycle, s | the client process's, s |
| --- | --- | --- | --- | --- |
| 3 s of waiting | 3 | 1.02 to 1.13 | 0.45 to 0.48 | 0.9 to 1.0 |
| 60 s | 3 | 1.07, 1.27, 3.04 | 0.4 to 0.7 | 0.9 to 1.5 |
| 333 s | 3 | 3.0 to 4.3 | 0.7 to 1.0 | 1.4 to 1.6 |
| 324 s, k = 200 | 2 | 2.4 to 2.7 | 0.6 to 0.7 | 1.3 to 1.5 |
| 1 s, `--live`: from the period's start | 1 | 0.47 | 0.14 | 0.5 |
| A debug build, at a load of about 110 on 32 cores | 4 | 2.8 to 6.5 | 0.5 to 0.7 | 1.9 |
| The same with k = 200 | 2 | 4.9 to 9.6 | 0.7 to 0.8 | 2.3 to 2.6 |
| The same with gateway and client each pinned to a busy core | 4 | 6.4 to 11.1 | 0.8 to 1.2 | 2.0 to 3.4 |

The first guess was that the window's round trips set the pace, but a wider one showed no steady gain. The client's own work does.
At rest the gateway takes 2 to 6% of a core, and it never took a live area for dead. TLS is not measured at this size:
the one try ended in a segmentation fault of the Python process that runs c104, which was not traced.
