# Leads about payments and reports

Testers and developers, all models, left these as suspicions. A name links to the account of a real bug.

| lead | what was tried | outcome |
| --- | --- | --- |
| A section that a switch moves is paid as delivery | Two real areas. One was asked for 0.57 MW less, gained a 1 MW plant as its period began, and metered only that change | It is: 71.04, the whole move. We kept the rule, and the manual now says so. Both areas' outputs held their setpoints across the switch, so taking the section out would leave unpaid an area that meets its setpoint exactly. And a section's load is only a forecast |
| A gateway drops its oldest samples at 4,000 | A day with no area | [gateway-drops-oldest-samples](bugs/gateway-drops-oldest-samples.md) |
| An area drops a gateway's backlog | A real gateway | [later-reading-drops-gateways-backlog](bugs/later-reading-drops-gateways-backlog.md) |
| A buyer from before the upgrade fills the seller's gaps | The ledger | [early-buyer-rewrites-sellers-periods](bugs/early-buyer-rewrites-sellers-periods.md) |
| The console's smaller faults, and routine deliveries among its alarms | Chromium | [console-leaves-things-unsaid](bugs/console-leaves-things-unsaid.md). Ratings already had a decimal |
| Thirteen equal lines take 33 s to schedule | A real scheduler, on one thread of a busy machine | Still 36 s with its start. The schedule told its violations, well within the usual 120 s. The cause is unknown |
| `explain` uses up an area's tokens | 248 runs in 45 s on one area, and other reads with its key until 143 were refused. Not with a fleet's events | They share one allowance, as docs/api.md says. No row was lost: a period that was delivered meanwhile was paid in full within a second |
| An area's own late reading unpays a period that was skipped again | Real replicas | [late-reading-unpays-own-period](bugs/late-reading-unpays-own-period.md) |
| A gateway's next sample overwrites a refused meter file, and clears the refusal | A real gateway, and a file with a mistyped figure | It does, after 7 s, as any next delivery would. None of its rows was accepted, and the timeline keeps the alarm with its cause. The manual now says so |
| Wrong clocks misorder corrections at different copies | A real pair | [reboot-undoes-meter-correction](bugs/reboot-undoes-meter-correction.md), [step-back-undoes-meter-correction](bugs/step-back-undoes-meter-correction.md), [trial-clock-undoes-meter-correction](bugs/trial-clock-undoes-meter-correction.md) |

These were settled by reading alone:

| lead | outcome |
| --- | --- |
| `recheck` repeats the drill's count of replayed outputs | True, and docs/drills.md now says so |
| A refused reading sends up to 4,000 rows again each time | No longer: they go in a call of their own, which is not refused |
| A rising load can hide a third miss | The alarm allows the larger of two stated errors, since a forecast may be revised after the gate. So it can come late for a miss between the two. No payment rests on it |
| `ReadSchedule` withholds the grid from viewers | Meant: docs/api.md says so of every party |
| `explain --summary` checks only the area's name | It explains the summary that it is given. `check` is what judges one |
| `statement` ignores a zone in brackets, and `explain` a live `outages.csv` | [statement-ignores-named-zone](bugs/statement-ignores-named-zone.md), [tools-ignore-live-lists](bugs/tools-ignore-live-lists.md) |
| Root leaves `members-1.json` as its own | It is written for its folder's owner, since [accept-as-root-locks-out](bugs/accept-as-root-locks-out.md) |
| `certificates_ending` forgets a person's certificate after 10 minutes | Meant: it counts those in use, so that one that was given up raises no alarm. It rises at each use |
| A dead bus adds nothing to `penalty` | Meant: no dispatch changes it. Its load is in `unserved_mw`, with an alarm |
