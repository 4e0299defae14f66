# Limits that no fix can lift

[The README](../README.md#limits) names these. Each has the reason why it is not [a bug](bugs/README.md).

| limit | why |
| --- | --- |
| Balanced networks, with one interface each | The brief asks for one (P, Q) exchange an area, and MATPOWER and pandapower's balanced tables say nothing of phases. Equipment whose law the file doesn't give can't be proved |
| A proof is only as true as its inputs | The area measures no flow inside its network, so a wrong file or forecast looks just like a right one |
| An old answer can be read while its process is stopped | It must stay for its first sender, and an upload changes no other file: [old-ack-confirms-other-bytes](bugs/old-ack-confirms-other-bytes.md) |
| Stores share a few energy columns | The exact set of many stores has facets for every subset of the 96 periods, and a column for each store would show the area's devices. Any small set must leave some out. [Losing nearly all](bugs/weak-network-wastes-stores.md) is a bug all the same |
| Replicas that are all rolled back whole | Every byte that they hold is as it once was, so only a client that saw something later can tell |
| The registry can't check a proof, a reading or a result | A proof is about the area's network, which must not leave the area. A reading comes from a meter that only the area sees. Whatever message an honest area could send, a dishonest one can too. So the registry bounds the harm by the enrolment, and each summary commits to its inputs and proof for a later audit |
| Half of the disks lost together | A write is acknowledged once a majority has it. With five replicas, those three disks may be its only copies. Waiting for all five would stop the exchange when one is down |
| `force-join` and `restore` can lose writes | They are for when the disks that hold those writes are gone or silent. Nothing that answers can tell a silent disk with later writes from one without |
| A starting replica may wait though a majority runs | After a reboot [it can't tell](machine-memory.md) whether its own disk was rolled back. Two starters of five, beside two that run, may be the two who have forgotten a write whose third copy is on the silent one |
| A fallback may not be holdable | It is the exchange at the last reading. If the load then rises past what the devices can make up, no dispatch holds it, and the scheduler has no certified set to choose another from. The area reports `failed`, and writes its safest outputs |
| Input can change after the gate | Any schedule is fixed at some moment. Freezing again without end would let one restless area keep all from a schedule. The area's own verification, and its guard on the outputs, cover the rest |
| A result can be `unverifiable` | An area that was away has no input from the time of that schedule. `passed` or `failed` would be a guess |
| A cycle can be skipped | A schedule that came after its first period had begun would be followed late, from a state that it didn't assume. Holding the exchange is the declared fallback |
| A schedule that is logged in time can be served after its deadline | If every replica fails just then, their disks can't show whether an area had already got it. [Every remedy that was tried](bugs/late-commit-publishes.md) fails in the same way. An area verifies it for the time that is left |
| A charger that is never read offers less and less, if its outputs follow the voltage | The area isn't told the voltage. Two plants that stand at opposite ends of the band give it the same input, and their chargers drift apart. Outputs must be safe for both. In `band.rs`'s test, over 90% of the room that it gives up is that drift. The area warns, and one reading gives it all back |
| A schedule's violation and cost are the least only near its own voltages | The AC equations aren't convex, and even deciding whether they have a lawful solution is NP-hard. More starts make a miss rarer, and any deadline ends them. The violation that is published is true, and raises its alarm |
| A rigid period may miss its setpoint by a stated tolerance | With nothing to steer, losses vary with the interface's voltage, so no one exchange is exact across the band. The summary states the tolerance, and a set with none would be empty |

## Where the manual differed from the brief, or from itself

A model compared the documents of `0e0760a` with the brief, and found twenty such points.

| points | settled |
| --- | --- |
| The safe fallback, "never lost", results, skipped cycles, rigid periods | Limits, above |
| Coverage, and the bounded error | Bugs where the required figures are missed. `error_mva` is a true bound for every summary, coarse ones too |
| Periods in parallel | `threads` does that. The default is 1, since a machine's cores are better spent on other areas |
| Fan-in of hundreds of MB, and a gate that doesn't wait | A round of real summaries is smaller than the brief expects. `fan_in --kilobytes` sends any size, and `bench/stragglers.py` closes gates on time |
| Whether the gate waits, what a fault costs, and how many results lost state costs | `docs/promises.md` now agrees with the scheduler's and the area's pages |
| The worst coverage, what `--tolerance` covers, and the referee's runs | The README gives the worst known, and the manual the method |
| The savings that are proved, avoidable violations, and the price of Q | The manual follows the code |
| The ceiling on versions | Both figures were right. The API's page has both. Only 0.1.0 could store a version above the ceiling |
| Who reads setpoints | Every party, since each checks the one schedule's ID. The API's page says so |
| When a coarse summary is made | The area's page links to the full rule |
