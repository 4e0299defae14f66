# Leads about an area's process

Testers, all models, left these untried. Each line says what a model developer then did, and what came of it.

| lead | tried | outcome |
| --- | --- | --- |
| A damaged file of pages is copied over the archive's | A test | Real, and fixed: `damaged-pack-replaces-archived` |
| The local API lacks `running.csv` | Its test | Fixed before: `api-hides-running-period` |
| A change to `running.csv` is lost in a restart. A slow aim leaves the other period unguarded. Two `PUT`s are both accepted | The testers' scripts | Fixed before, each under its own name |
| A failure says "0.000 MW short" | Its test | Fixed before: `failed-says-no-shortfall` |
| A cut-off area keeps an ended period's outputs, and stays healthy | A script | The outputs go when their period ends. The rest was real: `cut-off-area-stays-healthy` |
| A running area takes `Devices.csv` for no devices. A config takes any `tolerance` | Their tests | Fixed before: `misnamed-devices-certified`, `config-takes-any-tolerance` |
| A standby's orders are missing from the first machine's record | A tester's script | Real, and fixed: `standby-and-back` |
| An older meter reading gets 200 | A test | Real, and fixed: `put-takes-older-reading` |
| Batteries whose outputs differ at the band's ends | Seeded runs | Real, and fixed: `band-ends-move-charge` |
| An area runs on while the registry goes back | A script | Real, and fixed: `area-runs-through-restore` |
| `explain --config` keeps a stopping area from withdrawing | A test | Real, and fixed: `glance-keeps-outputs` |
| Substations pass a rating by 0.3%. A switched spare counts as regulating. A mask is read as one row. One stated error is refused | The testers' scripts | Fixed before: `magnetising-overload`, `switched-spare-counts-as-regulating`, `mask-rates-one-branch`, `one-error-refused` |
| A `PUT` whose last sync fails gets 422, though it is in force | Read | The answer says so, and the manual now does |
| With no valid model and no saved one, a `PUT` of `meter.csv` gets 422 | Read | So it does, with the model's fault as the cause. The folder still takes it. Not changed |
| A reading from the future counts if it is sent again, after another, once its time has come | Read | So it does. Nothing tells it from a true reading of that time. Not changed |
| A subscriber that connects after `running.csv` has gone gets no `running` event | Read | Real, and fixed: `events-omit-gone-running` |
| A truncated board kills its areas. A huge `PUT` keeps memory. The archive's inputs have mode 644. Odd costs are refused | Not tried | None would be a loss or a wrong answer |

## Why were areas still on fallback 20 s after a soak's faults had healed?

They were waiting for a core. The soak closes a gate about every second on a live exchange, so an area soon has 15 to 30 periods that have yet to end, where
service gives it two or three. Each switch or forecast aims all of them again, and those searches rank before summaries on the board that areas on the same cores share.

A copy of the soak waited for the areas after every fault, with the three seeds at once on three cores. The longest waits were 25 s and 26 s, and the board then held
over 130 searches, most of them the other soaks'. With a board for each soak, the longest was 14 s, behind up to 48 searches of its own. Every wait in those nine runs ended by itself.
The first three failures left no logs, so this is their likely cause, not a proven one.

## Do the seeded runs have teeth?

Faults were put into the area one at a time. `crates/area/src/runner/tests/random.rs` caught these five: booking a change for the whole period,
never doubting outputs that stand, offering spent energy again, forgetting orders at a restart, and ignoring the voltage's effect on a store.
It missed one: judging outputs with no room for forecast error, while the search still left that room. With the saved inputs ignored, the
tests that restart an area and a scheduler after each kind of refused file both failed.
