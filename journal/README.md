# The journal

Each entry records one design decision: the problem, the options with their figures, what failed, and why
the choice was made. Figures and words are those of the time: *anchor*, *rim* and *sheet* are now baseline, boundary and triangulation.
The [docs](../README.md) describe the present.

| part | entry | decides |
| --- | --- | --- |
| The whole | [baseline](baseline.md) | What stood in the way of the first fast cycle |
| | [releases](releases.md) | The times of earlier releases |
| | [whole-cycle](whole-cycle.md) | Where a cycle's time goes, around the summaries |
| | [many-machines](many-machines.md) | What changed on real networks |
| | [national-exchange](national-exchange.md) | What limits 3,800 areas on many machines |
| | [national-cycle](national-cycle.md) | The national runs of 0.6.0, and each stage's roofline |
| | [national-day](national-day.md) | The full size as it is really run, and where its time goes |
| | [national-halved](national-halved.md) | 0.6.0 and the faster code, in turn on the same many machines |
| | [final-check-0.6.0](final-check-0.6.0.md) | What an independent check of clients' records found |
| | [where-time-goes](where-time-goes.md) | What the machines do in each phase of a national cycle |
| | [one-of-each](one-of-each.md) | One solver and one meaning for a name, and why two physics stay |
| Inputs | [readers](readers.md) | How files are read, and what is refused |
| | [substations](substations.md) | Real substations, and limits on the exchange |
| | [unmodelled-equipment](unmodelled-equipment.md) | Controllers, saved taps and the default supply |
| | [element-names](element-names.md) | Knowing an element, and its limits, again in the next file |
| | [files-written-in-place](files-written-in-place.md) | What to believe of a file that may have been cut short |
| | [converter](converter.md) | How other programs' grids become a case |
| | [gateway-points](gateway-points.md) | Points are kept apart from the files |
| | [meter-readings](meter-readings.md) | Who keeps meter rows, and which mean stands |
| | [deliveries](deliveries.md) | A log of deliveries, and one order for them |
| | [documents](documents.md) | Numbered documents: the store, the ways in, plain names and the schedulers |
| | [area-documents](area-documents.md) | An area's inputs as a function of its documents |
| | [pair-documents](pair-documents.md) | Two copies on numbered documents |
| | [documents-measured](documents-measured.md) | The 380-area drill against 0.5.0, and a live exchange of SimBench areas |
| | [spare-columns](spare-columns.md) | Which spare columns are refused by name |
| | [renumbering](renumbering.md) | Knowing a bus again, and stricter readers |
| | [generator](generator.md) | What synthetic areas look like |
| | [power-flow](power-flow.md) | Which power flow, and its speed |
| | [document-contexts](document-contexts.md) | What a document was written for, and how long its facts last |
| | [fitting-lists](fitting-lists.md) | One function that fits a list to a network |
| | [latest-good-state](latest-good-state.md) | Outputs rest on each point's latest good state |
| Proofs | [certificate](certificate.md) | How a cell is proved |
| | [network-proof](network-proof.md) | The proof on weak and meshed networks, in levels |
| | [laterals](laterals.md) | The prover's time on trees |
| | [meshes](meshes.md) | The prover's time on rings and street meshes |
| | [surplus](surplus.md) | Room for more sun than was forecast |
| | [first-prover-deleted](first-prover-deleted.md) | The trial that let the prover of 0.1.0 go |
| | [comparison-proof-review](comparison-proof-review.md) | A second reading of the proof by comparison networks, with its counter-examples |
| | [comparison](comparison.md) | Proving radial networks with curves by comparison networks |
| | [comparison-prover](comparison-prover.md) | That prover's choices, and its speed |
| | [curves-swing](curves-swing.md) | The tolerance of an area whose curves nothing makes up for |
| | [comparison-in-rings](comparison-in-rings.md) | The same proof in closed rings |
| | [comparison-verifier](comparison-verifier.md) | How the verifier confirms it |
| | [proof-speed](proof-speed.md) | The proof's time with forecast errors, and why low-voltage grids weren't reduced |
| | [forecast-error](forecast-error.md) | How forecast error is bounded |
| | [responding](responding.md) | Q(P) curves, and regulators inside an area |
| | [curves-at-scale](curves-at-scale.md) | Hundreds of Q(U) curves, behind loops and on weak feeders |
| | [responses](responses.md) | Injections that follow their voltage |
| | [proof-review](proof-review.md) | What a review of the proof found |
| | [energy](energy.md) | How periods are linked |
| | [storage-classes](storage-classes.md) | Classes of store, and plants that run free |
| | [weak-poles](weak-poles.md) | Poles on weak networks |
| | [strained-rings](strained-rings.md) | Finer inner rings where the poles are pulled in |
| | [storage-pace](storage-pace.md) | The pace of the poles, and the closed loop |
| | [outer-bound](outer-bound.md) | How the error is bounded |
| | [evidence](evidence.md) | How proofs are stored and read back |
| | [stored-proofs](stored-proofs.md) | Who decides on an old summary |
| | [verifier](verifier.md) | A second, plain proof of every stored summary |
| | [verifier-review](verifier-review.md) | What a review of the verifier found |
| Summaries | [tracer](tracer.md) | How witnesses are found |
| | [crescents](crescents.md) | Keeping a slender set round its plan |
| | [summaries](summaries.md) | From witnesses to facets |
| | [strained-networks](strained-networks.md) | The centre, loops in the tracer, and retries |
| | [centres](centres.md) | Three centres, dents and tips |
| | [levels](levels.md) | How far hierarchy goes, and where an update's time goes |
| | [coarse](coarse.md) | The quick first summary |
| | [thin-sets](thin-sets.md) | Sets with no inside |
| | [lenses](lenses.md) | Thin sets under Q(U) |
| | [refusals](refusals.md) | Quick refusals, and no wait for a summary that has failed |
| | [threads](threads.md) | One summary on any number of threads |
| | [cliffs](cliffs.md) | Areas that took many times the usual work |
| | [layout](layout.md) | Fewer witnesses, placed by a shortest path |
| | [mesh-tail](mesh-tail.md) | Street grids with forecast errors |
| | [flat-profile](flat-profile.md) | What limits a storm, and why its time resists cuts |
| | [streets](streets.md) | Why a storm was not halved, and the roof of a hierarchy |
| | [waiting](waiting.md) | Asking for tables before they are read |
| | [stretches](stretches.md) | How an easy day is walked, and what else was tried for a storm's time |
| Areas | [area](area.md) | The area process |
| | [area-crates](area-crates.md) | Five crates in place of one, and the types' old and new names |
| | [cheapest-outputs](cheapest-outputs.md) | Outputs at least cost, and why later periods come after the result |
| | [station](station.md) | The station as a state machine |
| | [station-rules](station-rules.md) | Four rules for its outputs |
| | [seal](seal.md) | Telling a stop from a rollback |
| | [outputs-proved-afresh](outputs-proved-afresh.md) | When outputs need a proof of their own |
| | [standby](standby.md) | A second machine, and what a copy does that can't know whether it is active |
| | [standby-inputs](standby-inputs.md) | Which of two copies has the newer inputs |
| | [pool](pool.md) | An operator's areas as one pool of machines |
| | [handover-under-load](handover-under-load.md) | How a handover ends though a feed never pauses |
| | [last-resort](last-resort.md) | Which outputs may stay when a store's charge is in doubt |
| | [gateway](gateway.md) | Which side controls which data, and what vouches for a valid output |
| | [live-inputs](live-inputs.md) | How outputs are guarded against new and bad input |
| | [area-speed](area-speed.md) | Where an area's time goes, around its summary |
| | [idling](idling.md) | What an area and its standby spend outside their arithmetic |
| | [after-the-gate](after-the-gate.md) | Where the time from publication to the last result goes |
| | [next-cycle](next-cycle.md) | What is kept when the window moves on |
| | [calm-summary](calm-summary.md) | Working out only what a cycle has changed |
| | [end-charge-debt](end-charge-debt.md) | The end charge as a debt |
| | [levelling](levelling.md) | A levelling that nobody follows |
| | [proofs-after-a-restart](proofs-after-a-restart.md) | Proofs that outlast a restart |
| | [quick-verification](quick-verification.md) | Verifying only what has changed |
| | [hung-disks](hung-disks.md) | Each role with each of its disks hung |
| | [bounded-verification](bounded-verification.md) | How long a verification may search, and when it has failed |
| | [around-the-summary](around-the-summary.md) | A calm cycle, around the summary |
| | [area-profile](area-profile.md) | Where an area's time goes, and what follows a storm |
| | [early-gates](early-gates.md) | When to make a coarse summary |
| | [a-storms-summaries](a-storms-summaries.md) | Areas with Q(U), a hasty outer bound, and the coarse summaries that can be spared |
| | [turns](turns.md) | Many areas on one machine |
| | [leisure](leisure.md) | An area's work beside its summaries: later periods, the running period and verification |
| | [ties](ties.md) | Ties that switch while an area isn't listening |
| | [outputs-keep-claims](outputs-keep-claims.md) | Outputs keep what the saved summary claimed |
| | [manifest](manifest.md) | What the other copy lacks |
| | [pool-tail](pool-tail.md) | A pool that evens itself out, and keeps summaries when areas move |
| | [pool-says-what-it-knows](pool-says-what-it-knows.md) | What a pool's stream and commands may say |
| | [log-queue](log-queue.md) | A log that nobody waits on |
| Registry | [ledger](ledger.md) | The rules of the exchange |
| | [log-8](log-8.md) | Revisions in the log, and what else changed with it |
| | [overload](overload.md) | One budget, searches aside and hedged fetches |
| | [fair-turns](fair-turns.md) | Fair turns, and slow as failed |
| | [pieces](pieces.md) | Publishing a schedule in pieces |
| | [drafts](drafts.md) | Publishing and verifying behind the check of contingencies |
| | [registry-in-a-calm-cycle](registry-in-a-calm-cycle.md) | What a calm cycle costs the registry |
| | [roll](roll.md) | Which copy runs an area, and whether it is there |
| | [log-6](log-6.md) | Changing the log without breaking older areas, and the index of history |
| | [registry](registry.md) | Payloads beside the log, and bursts |
| | [horizon](horizon.md) | Moving old history to object stores |
| | [accounts](accounts.md) | Metered means, the alarm on a miss, and the rule of payment |
| | [identity](identity.md) | Which cluster a replica is of |
| | [patches](patches.md) | Sharing a calm cycle's periods |
| | [recovery](recovery.md) | Old and empty disks |
| | [elections](elections.md) | Failover |
| | [client](client.md) | Calls, retries and limits |
| | [members](members.md) | How clients follow the members |
| | [client-cluster](client-cluster.md) | Which cluster a client is of |
| | [machine-memory](machine-memory.md) | A restart beside a dead replica |
| | [idle-clients](idle-clients.md) | What idle clients cost |
| | [renewal](renewal.md) | Renewing certificates with the authority's key offline |
| | [console](console.md) | The console |
| | [console-day](console-day.md) | The console's page for the day |
| | [last-copies](last-copies.md) | What must be read before a copy is deleted |
| | [void-cycles](void-cycles.md) | Which cycles a leap makes void |
| | [crowds](crowds.md) | What jams a registry under too many areas |
| Scheduler | [scheduler](scheduler.md) | The optimiser |
| | [room-for-errors](room-for-errors.md) | Room on the grid for the areas' stated errors |
| | [transmission](transmission.md) | The transmission grid's model |
| | [solve](solve.md) | The solve's roofline, and starting before the gate |
| | [head-start](head-start.md) | Rehearsing the day before its gate |
| | [calm-solve](calm-solve.md) | The national solve in a calm cycle, and the scheduler's memory |
| | [redispatch](redispatch.md) | Starting from the market's plans |
| | [orders](orders.md) | Orders, and what the desk is told |
| | [least-violation](least-violation.md) | One strict solve, and local damping for national grids |
| | [schedule-findings](schedule-findings.md) | What a schedule says of itself |
| | [shared-inputs](shared-inputs.md) | One set of inputs for both schedulers |
| | [ramps](ramps.md) | A banded coupling, and where the first period ramps from |
| | [national](national.md) | Ramps and N-1 on national grids, and the deadline |
| | [corridors](corridors.md) | Periods take their last steps alone, and still keep the ramps |
| | [no-margin](no-margin.md) | Why a schedule keeps no room for an area's tolerance |
| | [contingencies](contingencies.md) | Preventive N-1 in AC |
| | [cheaper-checks](cheaper-checks.md) | What a national scheduler spends its cores on |
| | [both-solve](both-solve.md) | Whether the standby solves too |
| | [carried-limits](carried-limits.md) | What a cycle may carry to the next |
| | [stopgap](stopgap.md) | A schedule that contingencies can't make late |
| | [late-changes](late-changes.md) | Changes that come faster than solves |
| | [audit-of-room](audit-of-room.md) | An audit of the room, apart from the solve |
| | [tighter-room](tighter-room.md) | How much room the errors really need |
| | [first-period-afresh](first-period-afresh.md) | The first period owes nothing to another solve |
| | [one-solve](one-solve.md) | One solve after a national gate |
| | [one-area-costs-only-itself](one-area-costs-only-itself.md) | One area's figures cost only that area |
| Testing | [drill](drill.md) | How a drill causes faults and plays the control system |
| | [ports-to-documents](ports-to-documents.md) | The independent check of the tests that were ported to documents |
| | [ci](ci.md) | Running the checks side by side |
| | [fault-tests](fault-tests.md) | What the drills found |
| | [simulation](simulation.md) | The seeded simulation |
| | [public-benchmarks](public-benchmarks.md) | Judging sets on public grids |
| | [figures-0.7.0](figures-0.7.0.md) | One machine against 0.6.0, with the fixes' cost apart from the levers' gain |
| | [figures-0.6.0](figures-0.6.0.md), [earlier-figures](earlier-figures.md) | The main job against 0.5.0, and the figures that have left the manual |
| | [audit](audit.md) | An independent audit of the promises |
| | [leads-area](leads-area.md), [leads-tools](leads-tools.md) | Suspicions that were tried, and what came of each |
| | [leads-0.7.0](leads-0.7.0.md) | What the fixes since 0.6.0 left untried |
| | [leads-untried](leads-untried.md) | Suspicions that nobody has settled |
| | [folder-evidence](folder-evidence.md) | What happened to a folder while nobody watched it |
| | [going-back](going-back.md) | Going back to periods that wrong clocks skipped |
| | [device-ids](device-ids.md) | Which device an id means |
| | [appeals](appeals.md) | A refused area's appeal to the verifier |
| | [cautious-sets](cautious-sets.md) | Where sets lost room, and what took it back |
| | [unheeded-switches](unheeded-switches.md) | A store that a tie's last feeder may still command |
| | [strict-tests](strict-tests.md) | Tests that had been loosened, and what that hid |
| | [cost-of-fixes](cost-of-fixes.md) | The 380-area drill, before and after the fixes |
| | [ties-after-a-restore](ties-after-a-restore.md) | Ties that a restored registry no longer knows |
| | Leads: [cluster](leads-cluster.md), [deliveries](leads-deliveries.md), [gateway](leads-gateway.md), [networks](leads-networks.md), [outputs](leads-outputs.md), [payments](leads-payments.md), [proofs](leads-proofs.md), [schedules](leads-schedules.md), [sets](leads-sets.md), [stores](leads-stores.md) | The verdict on each suspicion |
| | [limits](limits.md) | What no fix can lift, and where the manual differs from the brief |
| | [bugs](bugs/README.md) | Every known bug, with its cause and its fix |

## Alternatives

[`alternatives/`](alternatives) holds designs that were built, measured and not chosen. Each patch's first
line names the commit that it applies to, and its entry has the figures. The scripts there are the trials that entries cite.

```sh
git worktree add ../trial COMMIT
git -C ../trial apply "$PWD/journal/alternatives/NAME.patch"
```
