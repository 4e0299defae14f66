# The ledger's rules

## The problem

The gate, ties and results have to be decided by log order alone, with a state that doesn't grow, and
every call has to be safe to repeat, because a client often can't tell whether it took effect.

## Decisions

**Refreeze when a schedule arrives, not when something changes.** Only two refreezes are allowed. If
each withdrawal after the gate spent one, two withdrawals a millisecond apart would spend both before
any scheduler had looked. So `publish` compares the frozen state with the live one, and one refreeze
takes in everything that changed during a solve. It also needs no dirty flag, and a withdrawal by an
area that is on fallback anyway costs nothing. The price is that a scheduler finishes a solve that is
already doomed. A schedule names the refreeze that it was made for, so the standby's equally old
schedule can't spend the second one.

**Two counters an area.** With one, a meter reading or a result that overtook a slow upload would get
the upload refused. Declarations have a counter of their own, and results need none. A refused submit
uses up its counter: otherwise a delayed copy could succeed after the client was told "refused".

**Tokens on start and switch.** Compare-and-swap alone can't tell a client's own repeat from its twin's
or its neighbour's identical write. A random token can.

**A switch always makes both summaries stale**, even one to the present feeder. Treating it as nothing
would save a recomputation, but a checker that sees only an acknowledged switch couldn't tell.

**Owed results are runs of cycles.** A list would grow for as long as an area is dead. After 10,000
cycles with one dead area, the state is less than 30 bytes larger than after the first. Each skipped
cycle starts a new run, so growth needs a dead area and many skips together.

**Revocation is in the entry.** Each entry carries its caller's certificate serial, and the ledger
refuses a revoked one. A linearizable read before each write would have done the same, with two more
round trips for a follower.

**Schedulers' heartbeats stay out of the log.** They would be 345,000 entries a day, and no promise rests
on them. If replicas disagree on which is active, both solve. See [elections.md](elections.md).

**Searching every tie for every area was a mistake.** It made an overview cost areas × ties, which grows
a hundredfold at ten times the fleet. Each area now lists its own.

## The model check

`tests/rules/model.rs` runs the real ledger under stateright: two neighbours, one tie, two cycles, and
88 commands that may each arrive at any time and any number of times. A witness sees only outcomes.

The first version had 1,904,240 states and took 128 s, because the event counters differ for every order
of the same commands. No rule reads them, so the state's hash now leaves them out: 25,925 states and 2.5 s, with 86 commands.
Neither found a bug. To see that it can, nine were put in by hand, and the model and the transcripts each
caught all nine:

| bug | transcripts that fail |
| --- | --- |
| a switch makes nothing stale | promise 6, refreezing |
| a submit is taken after the gate | promises 2 and 3 |
| no tie check on submit | promise 6 |
| a version number can be used again | promise 1 |
| no incarnation check | promise 5, late writes |
| a refreeze ignores ties | refreezing |
| refreezes have no bound | refreezing |
| a summary outlives its cycle | promise 3, late writes |
| both neighbours count a section | promise 6, refreezing |

## Changing a rule after a release

Replicas replay an old log from different snapshots, and archive pages are named by their hash. So an old entry must give
the same outcome, the same events and the same bytes.

| option | why not, or why |
| --- | --- |
| Convert the log at start | Replicas hold different uncommitted tails, and would convert at different points |
| An entry that switches every rule to a new edition | Needed only if old and new replicas run together, and they can't talk. It puts a branch in each rule |
| **A changed rule gets a new command** | Chosen. `old_rules.rs` holds the four old ones, and nothing else knows of them |

`Terms` sits inside pages. Its last field was an `Option`, whose bytes are those of a two-variant enum, so a third variant
carries the new fields and old terms keep their bytes.

## Holding a summary to its connection

| option | why not, or why |
| --- | --- |
| Compare `outer` with the limits | The sender writes `outer`, and an honest one may be loose |
| Four linear programs a period at each submit | Exact, but 384 solves on the critical path, whose size the sender chooses |
| Add four facets in the scheduler | Exact, but every honest area pays in every solve, and nobody is told |
| **Test the slice with no energy at the submit, and the setpoints at the publish** | Chosen. A mistake is refused with an alarm, and a sly set costs one more solve |

None of these was built but the last. The limits of a fleet folder come from its devices, not its reference generator:
a drill's first fallback is the plan, which may break that one's. Four times their sum was tried first, and gave ±183 MW to an area whose set reached 18.

**Two quotas.** The ledger's is exact but counts only what it accepts. A refused or abandoned upload also takes disk, so each
replica keeps an allowance in memory too. It runs up no debt, since a withdrawal must never wait long. The ledger's began
at 32 MB a cycle, which an honest feed with new input every 3 s would have reached just before the gate, so it was doubled.

**Versions** may jump to 2⁵², so that a client can use microseconds, and then rise by 1,000 at most.

**The proof's digest** is set by the area, outside the trusted crate. The registry can't check it, so it adds nothing to safety.
It covers the input files' digest, which the area has anyway, and the evidence's index. That holds each page's CRC-32, which
an operator could forge, but any evidence that proves the summary for those inputs is as good. Hashing the pages would cost
tens of megabytes a summary.
