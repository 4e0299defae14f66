# Leads after the first fixes of 0.7.0

Model testers and developers left these. Unless it says otherwise, each comes from reading, and nobody has run it.

## Fixes that no tester has tried

Those of `later-surplus-unsecures-first-period`, `fallback-drops-room-for-curves`, `new-settings-hide-wrong-forecast`, `type-column-empties-list`, `derated-farm-rescales-dropped-row`, `stopgap-settles-far-from-balance`, `hasty-bound-raises-alarm`, `successor-forgets-held-energy` and `takeover-voids-frozen-coarse-summary`.
Only their own scripts have tried those of `full-machine-starves-standbys`, `area-moves-to-drained-machine`, `readings-starve-later-periods` and `returning-copy-archives-damaged-pages`.
Of the changes for speed, no tester has tried the last rule for sparing coarse summaries, the cached doubts, the shared layouts of sets, or faults at the port that hands sockets to a pool's areas.
Nor has any tried the bounds on blocking work in pools, gateways and schedulers, or a full replica's choice of connections. Many new Rust tests were not seen to fail.

## Tests that may check less than they seem to

- A script whose meter reading is false may now get `unverifiable` at once, and hold without reaching its trigger. `switch-waits-for-verification` did. `late-reading-overfills-account` now states no errors for that reason, and nobody has seen it catch its bug since.
- The upgrade tests give every area a huge `max_age`, so none runs with the default ages.
- No test requires a definite `failed` for a fault some periods ahead, since the search got its bound.
- `the_room_ends_where_the_set_does` no longer shows that the desk's room is the largest, as it holds the set's other columns fixed.
- The referee allows a tolerance of the curves' whole swing in every period, where about half is needed, and only in some.
- `old-ack-confirms-other-bytes` no longer runs the manual's recipe, and no transcript has an old log's `Switch` by an administrator.
- `hung-disk.py` counts no idle threads, and nobody but its author has read that choice.
- The Python client's test of alarms now has a refused fallback, and not a refused summary.
- `readings-starve-later-periods` and the two scripts of stopgaps are listed as `timed` though their bugs are fixed, so only their Rust tests can fail.
- The console's test of stragglers once failed under load.

## Leads

| part | lead |
| --- | --- |
| Outputs | Held energy doesn't move with a battery across a tie |
| | Seen once each: an area that restarts in a fallback's period leaves that period's energy unused, and a summary of 0.6.0 that passed `check --quick` now fails it, as it always failed the full check |
| | A charger beside empty or full batteries is still tilted. After a restart with no rows, a forecast that is wrong by less than the devices' range raises no alarm until rows return |
| | `between_writings` may see `running.csv` and `now.csv` of different writings |
| | A gateway with a dead link holds the exchange, while the meter's check expects the outputs |
| | A proof of 0.6.0 for a droop through 1 pu has been checked only by the pinned areas |
| Points | After a silent cut, the gateway dates stale meter values as new for about 35 s. A fallback may rest on a reading of half an hour ago anyway, so that can only put 4% of one period's mean at the last value |
| Lists | `ties.csv` ignores its lot's fate. With over 16 refused `ties.csv`, the oldest one's tie may be forgotten |
| | A crash between a late switch's two reports may leave its tie disputed |
| | An area has no alarm for a list that went ahead of a refused network |
| Copies | Removing a tie from a pair's configs in turns blocks the handover. If only a pool's standby accepts a new certificate, and is replaced before `revoke --keep`, the area stays down |
| | A file server that is lost between an area's read of a proof and of its pages may hold up that result. A process can't start while its disk hangs |
| | Seen once each: `drain` exited 0 while the successor lacked an unsaved forecast, and a pooled area couldn't restart on a read-only disk |
| | A pool that balances itself makes handovers that nobody ordered, so their known gaps can come in plain use. A target that can't reach the registry may get orders over and over |
| | A takeover keeps no summary if the old copy is cut off only from the registry. One with a paused standby gave `unverifiable` |
| | Seen under heavy load: `gateway --check` found no `profiles.csv` while its area was taking the folder in, and an area that had saved a summary and was killed had no `network.m` in `kept` |
| | Two successors of a national pool's lost machine reported `unverifiable`, for lack of the scheduled proof |
| Speed | National results take three times 0.6.0's CPU time, and nobody has profiled that path |
| | `Reserves::of` is 7% of the arithmetic on a national machine, and about 1% on ours. It may be subnormal numbers, or the cache |
| | `reactive.csv` had not come 45 s after a stressed day's schedule, since its study sleeps while a search goes on |
| | One mesh with curves got its later periods back after 25 to 75 s, where it had taken under 25 |
| Payments | If a forecast raises a section between the gate and publishing, and the tie is then switched, an idle neighbour is paid |
| Registry | A backup of a replica that hangs exits 0, with an old log |
| | A crowded client may take 10 s to leave a hung replica. Retries at a full disk use up an area's allowance |
| | Areas may drop the running period's lawful schedule at `confirm-leap` |
| | A new tie stays disputed though the neighbours' old reports agree with the administrator |
| Schedules | With two schedulers, one's refusal for late inputs may refuse the other's older solve in the last third of the time |
| | When an edit runs the plants out of Q, its flows are of an earlier state, so an overload may go unnamed |
| | Room in voltages can cost a branch a little of its own, with an alarm. Some alarms say that a bus may reach 2 pu |
| | The audit's seeded test has no islands |
| | `admin delay` is silently capped by the lead time |
