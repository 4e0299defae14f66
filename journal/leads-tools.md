# Leads about the clients, the console and the operator's tools

Testers, all models, left these as suspicions. A name links to the account of a real bug.

| lead | what was tried | outcome |
| --- | --- | --- |
| A summary's `stored_mwh` column spoils the cost, or another area's setpoints | Two areas through the API, one with such a column from 1 to 1e9, free or tied to P, in 18 cycles | Held. The other's first setpoint never moved. From 1e5 up, the odd area alone went on fallback |
| A declaration that meets a rotation is never sent again | A real area, with a reading held up in its links while its certificate was replaced and revoked, three times | Held. Each was declared, and the area ran on. The client repeats a denied call once it has new keys |
| `admin enrol` of a retired area says "enrolled" | A real cluster | [enrol-hides-standing](bugs/enrol-hides-standing.md) |
| A name such as `a;=2+2` in the console's CSV runs as a formula where semicolons part cells | The bytes only, in no spreadsheet | It was unguarded. The export now has an apostrophe after such a semicolon. An area's own files keep its device IDs as they are |
| `Windsor_chp` is taken for wind | `import --flexible` | [fuelled-plant-taken-for-wind](bugs/fuelled-plant-taken-for-wind.md) |

The rest had already been run and settled:

| lead | where |
| --- | --- |
| `admin issue` overwrites another identity's keys | [issue-replaces-other-identity](bugs/issue-replaces-other-identity.md) |
| A held-up `Publish` commits after its deadline | [published-after-deadline](bugs/published-after-deadline.md) |
| A busy console calls a healthy replica silent | [viewer-false-alarms](bugs/viewer-false-alarms.md) |
| Scaled facets stop the solve | [one-summary-stops-all](bugs/one-summary-stops-all.md) |
| A fallback changes with no new revision | [fallback-changes-unannounced](bugs/fallback-changes-unannounced.md) |
| `Report` answers `unavailable` after it took effect | [report-unavailable-took-effect](bugs/report-unavailable-took-effect.md) |
| `PUT` of `area.toml` can't name another network | [put-cannot-change-network](bugs/put-cannot-change-network.md) |
| A restore from before a replacement waits for ever | [restore-waits-for-replaced](bugs/restore-waits-for-replaced.md) |
| A replica that doesn't vote looks like one that does | [learner-looks-like-voter](bugs/learner-looks-like-voter.md) |
| `restore` trusts the pages that are left in its folder | [restore-keeps-damaged-packs](bugs/restore-keeps-damaged-packs.md) |
| `revoke` misses certificates that a restored authority lacks | [revoke-misses-certificate](bugs/revoke-misses-certificate.md) |
| Each dead address delays a revocation by 30 s | [revoked-replica-kept-too-long](bugs/revoked-replica-kept-too-long.md) |
| The console on a quarter-hour clock, behind TLS, cut from a replica, with a new replica, and its voltage alarm | `crates/console/browser/test_surroundings.py` and `test_alarms.py` |
