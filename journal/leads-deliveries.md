# Leads on deliveries and standbys

| lead | verdict |
| --- | --- |
| An input stays dated too late if its process ended on a fast clock | Not for the machine's own clock, which dates nothing: `fast-clock-outranks-newer-input.py` plays this case. True for the replicas' clocks: [clock-step-revives-standbys-list](bugs/clock-step-revives-standbys-list.md) |
| A standby's alarm named a proof that had just been removed | Harmless, by reading. The alarm needs 15 s in which no offer of proofs was met, so it was true. A proof that is removed while it is sent only supplies the cause, and the next try lists them anew |
| A process with no inotify instance can miss that its folder was restored | True. It now asks for one at each look, and a scheduler meanwhile goes by its [mark](folder-evidence.md). `restored-folder-undoes-case.py` shows it |
| A scheduler's `meter.csv` with no reading in the period before is ignored with no alarm | Harmless, by reading. Ramps then start from the last schedule, as with no file. A single reading is the documented way past a split plant, so an alarm for an old one would sound in plain use |
| `rsync --delete` removes a scheduler's mark and an area's link | True, and safe, by reading. A running process needs neither for a file that is renamed in. After a stop, the area holds a dropped row's period and the scheduler doubts a former file, each with an alarm. The manual now says to exclude them |
| A whole export that is copied over an active copy, with a former list, may hold | Not so. On the real programs, both the active copy and its successor used the list, at 97% |
| A heartbeat at a follower may lose to a claim in the same round | True, by reading, and only after 8 s of silence. The takeover was then due anyway, and the old copy is displaced as by any other |
| A scheduler's renumbered list that comes before its case stays in force if the case is refused | True, and it was silent. The list was acknowledged and may be a real move, so it stays. The refusal and an alarm now say so, until either file is delivered again or that scheduler restarts. `a_list_that_went_ahead_of_a_refused_case_raises_an_alarm_until_either_is_mended` shows it |
| Two forecasts that are written in place between two looks pass for one | True: a case of [queued-forecasts-pass-for-one](bugs/queued-forecasts-pass-for-one.md) |
| A former list with an old date is dropped if it reaches only a stopped standby, within 10 s of its whole folder | True on the real programs: its successor ran at 124%, with no alarm. That sender breaks the manual twice, which asks for both copies and the date of delivery. With that date the list counts, at 97%. An old file with an old date is what a restore brings: [restored-standby-drops-old-dated-list](bugs/restored-standby-drops-old-dated-list.md) |
| With wrong clocks and `trial = true`, a load left two ties disputed | Safe, by reading. That load was not kept. A switch that is dated before the last one [disputes its tie](../docs/internals/ties.md), which is what a slow clock must cause |
| Meter rows that only the standby's log has are not sent to an active copy on an old disk | True and harmless, by reading. The standby sends its rows to the registry itself, and a copy that leaves a pool's machine first gives its log to both new ones |
| `restored-folder-undoes-delivery` had no verdict under load | The script's fault. It began its backup once the registry had the first files, and in 3 of 12 loaded starts they were still moving into `kept`, for up to about 12 ms. So `cp` could meet a file that vanished. It now waits for the move. A second model found it as strict |
