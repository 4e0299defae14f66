# Checking the ports to documents

When inputs became [numbered documents](documents.md), about 130 scripts and tests had to change. Each had to keep its faults and its verdict, or show the refusal where its trigger can no longer be expressed.
A model that wrote none of the ports checked them.

## How

It read every change since 0.5.0 to `tests/bugs`, the audit, the browser's tests, the drill and the program's own tests. It also read every unchanged script of `deliveries`.
The other scripts were searched for any use of an input folder, of `deliver`'s result, or of a shortened forecast.

Reading can miss a delivery that is quietly refused. So 102 unchanged scripts that deliver were run, each with one of its rows. Their folders were then searched for plain files, and for answers other than 200 and 202.
Every refusal that was found is one that its script means to cause. Two scripts leave a plain `network.m` that their settings no longer name.

| result | scripts |
| --- | --- |
| Held | 96 |
| No verdict, since they need 0.4.0 | 4 |
| `outputs/hung-disk-keeps-area` | Failed twice on a build from before its fix, and held on a later one |
| `outputs/switch-waits-for-verification` | Took 5.7 s where 3 s are allowed, with 12 scripts on three cores. Beside one other it took 1.9 s |

## What was weaker, and is mended

Each was run afterwards, with its `--control`, and holds.

| script | what was wrong | now |
| --- | --- | --- |
| `deliveries/run-alone-forgets-removal` | It wasn't ported, and removed a file that is no longer there | It delivers a bare header. A hold no longer passes |
| `deliveries/abandoned-put-undoes-charge-correction` | It read the scheduler's plain case, and had no verdict | It reads what is kept |
| `inputs/stuck-reader-blinds-area --fifo` | The pipe had a plain name, so nothing would read it, and no delivery replaced it. An area that held for it would pass | The pipe is a document with a marker, and is replaced. The outage must get 200, with nothing refused |
| The same, in every form | It had no verdict, since the battery that it takes out no longer has an output | It takes out a device that has one |
| `deliveries/handover-ignores-standbys-refusal` | The standby's cut list only got 409, which was printed and not checked. The standby was then no longer one that would hold | It needs the 409. `--unmarked` has the first fault again: a cut list that the standby goes on refusing |
| `certify/fixed-export-refused` | Its 4 MW had become 3.3, since 20% more sun now counts too and tripped the script's own margin of 1.09 pu | It has 4 MW again. Its worst voltage is 1.091 pu, and the margin is the bus's limit of 1.1 |
| `deliveries/restart-in-outage-loses-to-older-list --plain` | It passed if the outage won a race, or if any alarm named the file | The outage always loses. It needs the refusal, and the outage must stand once it is delivered again |
| `orders/restore-forgets-earlier-tie` | It waited for a plain file to be gone that never came. `--read-only` had no verdict, since a first start needs to write | The wait is gone. The folder is closed after the first start, but for `kept` |

The last two test less than they did, because the system does less. 0.5.0 ordered two plain lists by its clocks, and ran on a folder that was wholly read-only. The manual states both limits.

## The pair's simulation

Its checker had been relaxed in several ways after failures. Two of those could have hidden the loss of a document that got 200.

| relaxation | what it could hide | now |
| --- | --- | --- |
| An older revision with the same bytes counts as the newer | The newer could be one that was never sent, and so excuse the loss of any between | It must have got 200, or be at or below the registry's note |
| A document that has rotted excuses what it replaced | It excused itself too, on the other copy's sound disk | It excuses only lower ones |

The rest hide nothing. A copy that holds must have saved no summary, and the last deliveries and the removal of plain files come after the first check for losses.

## Judged as strict as before

- The drill's `batteries_with_no_charge_readings_are_not_used` now tests that the last readings stand, as the rule has changed. A battery that was never read is the first case of `one_battery_with_a_bad_reading_stays_idle_and_the_rest_are_certified`.
- The payment scripts take a pair's 202 as well as its 200. They then demand the same of those rows, which is more than is promised.
- `deliveries/restored-folder-undoes-case` still restores a running scheduler's folder. Its lack of inotify no longer matters, so it is the same as its control.

## Weaker, and left so

These aren't ports, and come from changes to the system.

- `cluster/lasting-leap-never-goes-back` holds only once an administrator has confirmed the leap.
- The upgrade tests confirm one outer bound of 0.1.0 only to within 5 kVA, since its own prover is gone.
- The scripts that need 0.4.0 or earlier were not run. `deliveries/upgrade-drops-outages` holds when it is given 0.5.0 instead. `networks/upgraded-area-refuses-own-files` runs an area of 0.4.0 against this registry, which now denies it.

## Later changes, checked by reading

A model that wrote none of these compared each with what it replaced. It ran none of them.

| change | verdict |
| --- | --- |
| The script `two-puts-both-accepted` became a Rust test | As strict about the race. It has the same two files and 1,500 rounds, and also demands that nothing in force is refused afterwards. It calls the inlet, so it would miss a race in the HTTP route above that |
| A drill waits for its last readings before it reads the statement | As strict about the figures, since no check changed and the wait is bounded. A reading that is late by less than that bound no longer fails the drill |
| `a_passed_period_keeps_a_battery_whose_next_row_is_bad` | As strict. Only the bare header's verdict changed, to the new rule, and that is asserted |
| `a_state_that_is_known_to_be_old_...` | Stricter. It has both cases for each sign, and checks the outputs too |
| `a_wrong_meter_row_is_refused_and_the_next_right_one_wins` | As strict about the three wrong rows. But its last good row moved from 11:50 to 11:57, after the row of 11:56 before it. So it no longer says what a later file with an earlier date does to the fallback |
| `losses.rs` became `queues.rs` | Judged mostly by the tests' names. The old ones demanded a hold after an unread file was overwritten, which can't happen to numbered documents. The new ones demand that each queued file counts |

The changed tests of `remembered.rs` and of ties were not compared line by line.
