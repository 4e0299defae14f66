# The journal

Each entry records one design decision: the problem, the options with their figures, what failed, and why
the choice was made. Figures and words are those of the time: *anchor*, *rim* and *sheet* are now baseline, boundary and triangulation.
The [docs](../README.md) describe the present.

| part | entry | decides |
| --- | --- | --- |
| The whole | [baseline](baseline.md) | What stood in the way of the first fast cycle |
| | [releases](releases.md) | The times of earlier releases |
| | [many-machines](many-machines.md) | What changed on real networks |
| Inputs | [readers](readers.md) | How files are read, and what is refused |
| | [substations](substations.md) | Real substations, and limits on the exchange |
| | [generator](generator.md) | What synthetic areas look like |
| | [power-flow](power-flow.md) | Which power flow, and its speed |
| Proofs | [certificate](certificate.md) | How a cell is proved |
| | [network-proof](network-proof.md) | The proof on weak and meshed networks, in levels |
| | [laterals](laterals.md) | The prover's time on trees |
| | [meshes](meshes.md) | The prover's time on rings and street meshes |
| | [proof-review](proof-review.md) | What a review of the proof found |
| | [energy](energy.md) | How periods are linked |
| | [storage-classes](storage-classes.md) | Classes of store, and plants that run free |
| | [weak-poles](weak-poles.md) | Poles on weak networks |
| | [storage-pace](storage-pace.md) | The pace of the poles, and the closed loop |
| | [outer-bound](outer-bound.md) | How the error is bounded |
| | [evidence](evidence.md) | How proofs are stored and read back |
| Summaries | [tracer](tracer.md) | How witnesses are found |
| | [summaries](summaries.md) | From witnesses to facets |
| | [strained-networks](strained-networks.md) | The centre, loops in the tracer, and retries |
| | [centres](centres.md) | Three centres, dents and tips |
| | [levels](levels.md) | How far hierarchy goes, and where an update's time goes |
| | [coarse](coarse.md) | The quick first summary |
| | [thin-sets](thin-sets.md) | Sets with no inside |
| Areas | [area](area.md) | The area process |
| | [live-inputs](live-inputs.md) | How outputs are guarded against new and bad input |
| | [area-speed](area-speed.md) | Where an area's time goes, around its summary |
| | [next-cycle](next-cycle.md) | What is kept when the window moves on |
| | [early-gates](early-gates.md) | When to make a coarse summary |
| | [turns](turns.md) | Many areas on one machine |
| | [ties](ties.md) | Ties that switch while an area isn't listening |
| Registry | [ledger](ledger.md) | The rules of the exchange |
| | [registry](registry.md) | Payloads beside the log, and bursts |
| | [recovery](recovery.md) | Old and empty disks |
| | [elections](elections.md) | Failover |
| | [client](client.md) | Calls, retries and limits |
| | [console](console.md) | The console |
| Scheduler | [scheduler](scheduler.md) | The optimiser |
| | [transmission](transmission.md) | The transmission grid's model |
| | [solve](solve.md) | The solve's roofline, and starting before the gate |
| Testing | [drill](drill.md) | How a drill causes faults and plays the control system |
| | [fault-tests](fault-tests.md) | What the drills found |
| | [simulation](simulation.md) | The seeded simulation |
| | [audit](audit.md) | An independent audit of the promises |
| | [leads-area](leads-area.md), [leads-tools](leads-tools.md) | Suspicions that were tried, and what came of each |
| | [leads-untried](leads-untried.md) | Suspicions that nobody has settled |
| | [limits](limits.md) | What no fix can lift, and where the manual differs from the brief |
| | [bugs](bugs/README.md) | Every known bug, with its cause and its fix |

## Alternatives

[`alternatives/`](alternatives) holds designs that were built, measured and not chosen. Each patch's first
line names the commit that it applies to, and its entry has the figures.

```sh
git worktree add ../trial COMMIT
git -C ../trial apply "$PWD/journal/alternatives/NAME.patch"
```
