# A standby for an operator's machine

## The problem

A model tester killed the machine of an operator with 70 areas. A person had to supply keys, configs, inputs and readings. All 70 results were `unverifiable`,
batteries idled, and the archive was gone. With the old machine only cut off, the two held different outputs, and nothing said which to follow.

## A takeover is a restart

[The station](station.md) was already safe on a disk of any age, since time that its journal doesn't cover widens each store's charge. So the standby needs no agreement
with the active copy, and only the registry decides who is active. What the link loses makes a gap longer, and nothing else. Only the chosen designs were built.

| option | why not, or why |
| --- | --- |
| Both copies compute everything | A second machine as busy as the first, and the schedule names one summary's digest. Readings that come a moment apart give other bits |
| A summary waits until the standby has its proof | No result could be `unverifiable`, but a slow standby would cost gates |
| Copy the state folder, with rsync or a replicated disk | It would copy the start's token too, and put no input in force. Nothing would say when it lags |
| Ship through the registry | The network would leave the operator |
| **Ship entries and files, and wait for none** | Chosen |

**The standby holds the same certificate.** With one each, the link would need the registry's revocations, or a stolen key could still feed it inputs.
Each copy renews by itself. The link once took any renewal, until a model reviewer saw that any replica's key, even a revoked one, could then sign its way in.
It next used the first key alone, which a thief could have used for ever. Now it needs both: a certificate that has yet to end, and a proof of the first key that is bound to the connection.

**One port for a machine.** A port for each area, by its place in the list, would shift on one machine when an area was added. The process that runs them relays by the area's name, and sees only TLS.

**The fresher copy goes first.** A wiped machine that restarts in a second waits for the same 8 s as its standby, and could win. It now asks the other first. We took that for a preference, but [old inputs make outputs unsafe](bugs/old-disk-overwrites-newer.md), so a copy in doubt now gives the other 11 s.

**A handover passes a token, and stops nothing.** If the old copy stopped first, a standby that then failed would leave none.
A copy that has been unfit for 5 s passes its token by itself, if the other is healthy. To stop its heartbeats instead would cost 8 s more, and could leave the area to a worse copy.

**A waiting copy costs no round of the replicas.** It asked for a linearizable read with each claim, and another every 2 s. A claim that must wait is now refused on the replica's own state and the leader's word, and the standby watches for changes.

## The summary survives

The record has the last full summary, with the conditions that it was proved for. A successor builds that day from its own files, and checks its digest and the shipped pages.
The summary is then the solver's last, so the rule for a new reading decides whether it covers the successor's wider charges. If it does, a takeover submits it again, and a handover never withdraws it.

| option | why not |
| --- | --- |
| The standby solves too, to keep warm | It doubles an operator's processor time, for a gain only in the seconds after a loss in a storm |
| Seed the search from the shipped proof | A summary that is missing is for a new forecast, which voids every period's proof |
| Any claim keeps the summary | A process that crashed at each start would keep a stale one current |

In a handover of 70 areas, the successors used 20 to 31 s of processor time, against 12 to 21 s for waiting alone. After a loss early in the storm, they used 130 to 190 s.
A handover still keeps a minute clear of a gate, in case the summary doesn't cover the successor's input.

## A copy that can't know whether it is active

A copy that is cut off sees the same whether the registry is down or its successor runs.

| it could | if the registry is down | beside a successor |
| --- | --- | --- |
| Withdraw its outputs when a lease ends | Every area holds. That took [a line from 98% to 130%](bugs/restart-out-of-touch-withdraws-outputs.md) | A paused or dead copy withdraws nothing, so the plant must tell them apart anyway |
| Freeze them | They go wrong with the next forecast | The successor's change with it, so they differ anyway |
| **Keep them true, under its own incarnation** | Nothing is lost | The plant passes it over |

No rule for the old copy makes a mix of two dispatches safe, since the successor must be free to answer new input. So the plant has to choose, and these rules make its choice enough:

1. The plant never goes back to a lower incarnation. The old copy knows nothing of what the stores did under the new.
2. A copy names its incarnation only once its files are ready, and vouches for no time before that. So whatever the old one told the plant meanwhile is in a gap.
3. A record's time after the registry last confirmed its writer is a gap, if any other incarnation has come between.
4. Only the machine that made a record resumes from it without the registry, and only until it boots.
5. Any other removes `incarnation` before it changes the files.

A new period needs an acknowledged result, which the registry refuses the old copy. So its outputs run out by themselves.

`crates/area/src/runner/pair/model` explores every order of claims, writes, shipments, kills, wipes, a rollback and a clone, for three incarnations. No incarnation has two writers,
and all that the active copy has booked is what the plant followed. With any one rule left out, it finds a breach. The test has two ticks of time. Three took 9.8 million states and held, before a waiting copy removed its `incarnation`.
It takes the plant to read both folders at once, as one copy always took it to read its one. A plant that can't reach the active copy is outside the promise.

## What went wrong on the way

- A standby that was set up as a clone kept the active copy's `incarnation` file beside its own hold. A waiting copy now removes that file.
- A standby with an empty folder could claim a new area first, and then had no inputs to run it with. It now waits until it has some.
- Files were dated for the standby by the two clocks' difference when the link came up. After a jump of either, its readings were too old and its batteries idled, in about 1 seed of 80. Each update now asks for that clock.
- One area of 70 seemed to have a gap in each timed loss. Its new forecast leaves its schedule 14.9 MW short, so a copy that has read it withdraws the outputs, and the lost one had not.
- The handover judged a gate by the machine's clock. The simulation refused every one.
- The station was meant to shrink, and is now 9,500 lines, mostly for the standby. The only code that went was the waiting copy's special cases.

Of 2,000 new seeds with two copies, from 1,000 on, none broke a promise. One failed the stricter check that [no digit moves](bugs/takeover-moves-last-digit.md).
Five failures of an earlier run were the simulation's own: a killed copy left its caller waiting for ever.

## What is left

- A loss early in a storm leaves the standby all of that storm's work. On 8 cores, a third or more of 70 areas were still coarse 30 s later.
- A proof that the active copy has archived and removed, moments before its machine is lost for good, may not have reached the other archive.
