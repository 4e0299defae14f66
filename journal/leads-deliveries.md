# Leads on deliveries and standbys

| lead | verdict |
| --- | --- |
| An input stays dated too late if its process ended on a fast clock | Not for the machine's own clock, which dates nothing: `fast-clock-outranks-newer-input.py` plays this case. True for the replicas' clocks: [clock-step-revives-standbys-list](bugs/clock-step-revives-standbys-list.md) |
| A standby's alarm named a proof that had just been removed | Harmless, by reading. The alarm needs 15 s in which no offer of proofs was met, so it was true. A proof that is removed while it is sent only supplies the cause, and the next try lists them anew |
| A process with no inotify instance can miss that its folder was restored | True. It now asks for one at each look, and a scheduler meanwhile goes by its [mark](folder-evidence.md). `restored-folder-undoes-case.py` shows it |
| A scheduler's `meter.csv` with no reading in the period before is ignored with no alarm | Harmless, by reading. Ramps then start from the last schedule, as with no file. A single reading is the documented way past a split plant, so an alarm for an old one would sound in plain use |
