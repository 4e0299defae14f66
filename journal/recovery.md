# Recovery from an old or empty disk

## The problem

Raft assumes that a replica remembers its votes and its log. One that comes back wiped or rolled back
breaks that, and can't tell that it has. openraft doesn't make this safe: its answer is never to
reuse an ID after a loss, which needs someone to notice the loss. So every start is treated as one.

## Options

**Hold back until a running majority has answered.** The obvious rule. The model check
(`each_part_of_the_rule_is_needed`) loses a committed entry with it, on five replicas and one wipe:

1. The leader counts replica 3's acknowledgement.
2. Replica 3 is wiped, and recovers from three replicas that lack the entry.
3. One more acknowledgement commits the entry, though only two copies exist.
4. The other three elect a leader without it.

With three replicas the hole doesn't show, since "a running majority" is then everyone else. A test
suite on three replicas would have passed.

**Rejoin as a learner under a new ID on every start.** This is the route that the library supports.
It was worked through on paper and not built, because it fails a requirement outright: changing the
membership needs a quorum of the old IDs, and after a whole-cluster power cut no old ID is left. That
case needs a second mechanism much like the next option, so the learner design would have been added
to that one, not used in place of it. Each restart would also cost three membership entries. Learners
are still how a *new* machine joins.

**Boot IDs on every message, as first designed.** Each start draws an ID. Receivers save the IDs, and
refuse a message that lacks one. On hearing of a new boot, a leader forgets what that replica had
matched. Two things stood in the way. openraft has no call that makes a leader forget a match
(`allow_log_reversion` acts only when that follower next reports a conflict, which is too late). And
every message would grow with every restart, without bound under a crash loop.

**One set of boots for each quorum (chosen).** The same idea, made stricter, which made it smaller:

- Two replicas deal only while their sets are *equal*, so a 16-byte fingerprint can stand for the set.
- A ballot is tied to the set under which it was first sent. A new boot voids it, and the leader
  stands again. That forgets every vote and match at once, and needs no hook inside the library.
- The set is never saved. A replica that forgets it has a new boot of its own, which no earlier set
  holds. So there is no sync on this path, and the set empties at a whole-cluster restart.
- openraft's ballots are totally ordered pairs of term and candidate, so adopting the highest is all
  that "mark the term as voted" needs.

The price is one election for each replica start. Followers let their own leader through without
waiting for its lease, so it is one round trip and two syncs, and writes in flight are kept.

Counters in place of random boots were considered, to bound the set. A start that announces its number
and dies leaves a higher number in flight than its successor holds, and handling that needs a running
replica to recover again. Fingerprints bound the messages without that case.

## The model check

`recovery/model.rs` runs the shipping `Boots`, `Campaign` and `Round` around an abstract Raft, with
stateright. Requests may arrive at any time, twice, or after their sender has died.

| replicas | elections | restarts, each wiped or not | states | result |
| --- | --- | --- | --- | --- |
| 3 | 2 | all three | 519,599 | safe |
| 3 | 3, two by the same replica | that replica | 31,323 | safe |
| 5 | 2 | one voter | 1,316,178 | safe |
| 5 | 1 | two voters | 2,192,234 | safe |
| 5 | 1 | a voter and the leader | 732,287 | safe |
| 5 | 2 | one, with no boots | | loses an entry |
| 5 | 2 | one, with ballots that outlive their boots | | loses an entry |
| 5 | 2 | one, with starting replicas counted as running | | loses an entry |

Five replicas with two elections *and* two restarts didn't finish in two processor-hours, with no
counterexample by then. In its place the model gained a stronger invariant, that no running majority
ever lacks a committed entry, so a loss shows without playing the second election. Changes of
membership and the override are outside the model. The simulation covers changes of membership at
random, and the override in one set scenario.

## Details that the argument needs

- A replica checks the boots again *after* Raft has handled a request. Otherwise an append could pass
  the check, a starting replica could get an answer without it, and it would still be acknowledged.
- The log, the vote and the snapshot share one file. A crash while copying another's log then leaves
  the old state or the new, never less than either.
- The archive's pages are fetched before another's snapshot is taken. Otherwise a lagging replica
  would trade entries that it had acknowledged for links to pages that only the leader holds.
- The override jumps 2²⁰ terms, so that a replica which returns later can't have the better log.

## Payloads before the vote

At first a replica voted once it had the log. No data could be lost that way, but promise 7 says otherwise,
and an administrator who saw it vote might wipe the next disk. The difficulty is when to stop waiting.

| option | why not |
| --- | --- |
| Wait only if the disk was empty | An old disk looks like any other |
| Join Raft, and withhold votes until nothing is missing | Its appends would still count. Under traffic something is always missing |
| Wait for every payload | One lost payload would keep every restarted replica out for ever |
| Give up once all the others say no | After an override, the rest would wait for the dead replica too |
| **Fetch what the recovered log names. Give up by the log's own rule** | |

That rule is a running majority, or everyone. A damaged copy doesn't count towards the majority, since
its holder was one of those that acknowledged it. The same answer tells a client that a digest doesn't
exist, where it used to retry until its limit.

Disks fill together, so a replica that may not store summaries could never have joined. Recovery may
therefore use the reserve. `whole-pages` already kept the search from growing with history. The price is
that a long outage makes a long start.

The simulation now compares each joining replica's disk with what was acknowledged before it started.
Random seeds catch the old behaviour, which is kept as a planted bug.

## Known gaps

- Acknowledgements of *payloads* are not tied to boots. A replica that is wiped between storing a
  payload and the commit of its entry reports nothing missing for that moment, and fetches the payload
  once the entry is applied. A loss would need a majority of disks wiped within those seconds.
- One dead replica and two that start together wait for an administrator. No safe rule can do better:
  the two may have lost their disks, and the dead one may hold the only other copy.
