# Leads on an area's outputs and its standby

Testers, all models, left these on `7cef2689`. The verdicts are a model developer's.

| lead | verdict |
| --- | --- |
| After a restore, an area waits for a switch that it has reported, and its horizon never goes back | Real: [restored-registry-strands-switch](bugs/restored-registry-strands-switch.md). The horizon now follows the open cycle back, by reading |
| A saved pass that is first reported after the next gate gets no outputs | Real: [late-pass-has-no-outputs](bugs/late-pass-has-no-outputs.md) |
| A null `schedule_id` is said to mean hold, but `unscheduled` outputs have one | The manual was wrong, and is corrected |
| With two batteries, a file in kWh is believed for the one that is nearly empty | True, by reading, if that holds under a thousandth of its capacity. The same file may come from one failed gauge beside a sound one, and refusing it would idle both. Not changed |
| A fast gauge's row is dated later when a file repeats it | Real: [repeated-reading-is-dated-later](bugs/repeated-reading-is-dated-later.md) |
| Settings that are cut at a line's end lose a limit | Real: [cut-settings-lose-limit](bugs/cut-settings-lose-limit.md) |
| After 10 s, a verification counts on the charge of a period whose outputs are withdrawn for a slow search | Harmless, by reading. The pass is true of the files as they then stand. When the rows come back they are booked, and the later period is judged again, as after a reading |
| `PUT`s that wait at a paused copy run in any order | Real: [abandoned-put-undoes-later-delivery](bugs/abandoned-put-undoes-later-delivery.md) |
| An active copy that loses only its network file doesn't give way | Mended, by reading: the loss of any needed file makes a copy unfit |
| `flexgate status` counts a standby that has refused a list | Harmless, by reading. It says only that a copy waits. That copy's `/health` fails, and [a handover is refused](bugs/handover-ignores-standbys-refusal.md) |
| A file that comes during a shipment is overwritten | Real: [shipment-overwrites-newer-delivery](bugs/shipment-overwrites-newer-delivery.md) |
| A handover can't know that the standby's outputs are unwritable | Real: [standby-hides-unwritable-outputs](bugs/standby-hides-unwritable-outputs.md) |
| An active copy that could send but not hear was replaced only after 18.6 s | Not reproduced. Its heartbeats count for as long as they arrive. By reading it guards its outputs meanwhile, so that costs only time |
| With stores at their limits, a handover ends on `unscheduled` outputs | As designed, by reading. Nobody knows which copy the plant followed for a moment, so the charge is an interval, and a store at its limit has no room for that |
| The syncs of the meter log and the inbox have no deadline | Real: [hung-inputs-raise-no-fault](bugs/hung-inputs-raise-no-fault.md) |
| Nothing removes an area's files in `/dev/shm` | Harmless, by reading. There is one small seal for each folder of outputs, and one board for each set of cores. Both must outlast the process, and a boot clears them |
