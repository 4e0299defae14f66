# Which copy runs an area, and whether it is there

## The problem

A model tester killed an area 90 s before a gate, and it was dispatched on its last summary. Another started two copies of one area, which evicted each other 15 times in 30 s.
Both need the registry to know who is alive, and the ledger has no clock.

## Who hears

Only the chosen design was built. The others' figures are counts for 3,800 areas and five replicas.

| option | cost each second | why not, or why |
| --- | --- | --- |
| A lease, renewed through the log | 1,900 entries, on every disk | An idle fleet would write more than a busy one |
| Count any call of the identity | nothing | A waiting copy, or a monitor with the same key, keeps a dead area alive. Kept for areas that begin with a plain `Start` |
| Put the incarnation in the pings that polls already send | nothing | Those pings are the idle cost that most needs removing |
| Every replica tells every other whom it hears | 1,900 small calls, 20 between replicas | A new leader could still not trust what it had missed as a follower |
| **Heartbeats, which the leader collects** | 1,900 small calls, 4 between replicas, no entry | Chosen. An idle area's polls already ping at least once a second |

The leader's clock runs only in rounds that a majority answered, and counts 2 s at most for each. Restarts, pauses and partitions of the replicas then need no
case of their own.

Silence covers a summary, as a hold does, and doesn't withdraw it. So a fleet that was cut off comes back with no storm of summaries, and a client needs no new behaviour.

**A wrong guess.** Any replica that thought it led could take the notes. In the simulation, a leader that could send but not receive took every heartbeat for 14 s, and its successor handed
all four areas to their second copies. A replica now gives its notes only to its own leader.

## Across elections

The count used to start at each vote, which we took to be rare. But every start of any replica changes the vote, so one full disk stopped every takeover.

| option | why not, or why |
| --- | --- |
| Only keep it while the same process leads | A rolling restart changes the leader too |
| Log "unheard for 15 s" | A new command, and writes just when a fleet is cut off |
| **Keep it, and send it with each collection** | Chosen. It is empty for a healthy fleet |

A count can be stale, so it lasts 30 s, and a new leader always listens for 8 s itself before a finding or a takeover. So does one that learns that another has taken notes meanwhile.
Leaders that change faster than that, or a restart of all, still delay a finding.

## Which copy

| option | a restart after a kill | fails when |
| --- | --- | --- |
| Always wait for silence | about 10 s | Restarts near a gate fall back |
| A name for each state folder | at once | A cloned disk has the same name, and the two take turns again |
| **The token of the active incarnation's start, kept in its state folder** | at once | Chosen. A clone can use it once, and the loser then waits |

The ledger checks the token, and the leader's finding is in the entry, tied to one incarnation. So a delayed claim can displace only the incarnation that was found unheard.
A planned handover can pass the token to the standby, and needs no new command.

8 s is four heartbeats: one lost with a replica, one while the area finds another, and slack. With a round of the roll and the claimant's pause, a takeover comes within 11 s.
With real processes, once each: a restart took 0.07 s, a start on a wiped disk 8.1 s, and a paused area of 0.3.0 was found silent after 60.1 s.
A copy that is cut off doesn't learn that it was displaced, and its outputs stand until it does.
