# Spare columns

## The problem

Exports carry columns that we don't read. Most are labels, but [`in_service`](bugs/out-of-service-column-ignored.md) and [`from`](bugs/dated-switch-counts-now.md) change what a row means, and ignoring them overloaded lines.

## The options

| option | why not |
| --- | --- |
| Refuse every spare column | Ordinary exports have an owner, a note or an asset number |
| Warn | Nobody reads a warning before the gate |
| Heed the common ones | Each needs a meaning in each list. A device that is left out would make its rows in other lists wrong, and dates need a layout for each period |
| Refuse a list of names | It misses `gültig` and `Termin` |
| **Judge by the name's words, and then by the cells** | Chosen. Flags, dates and units are refused under any name but a label's |

A column that changes nothing passes, so pandapower's export works while every `in_service` is true and every `scaling` is 1. The first file that marks a device out is then refused, by name.

## What it can't tell

- Plain numbers under a name that it doesn't know, such as a factor called `k`, pass as a label. So does a flag under such a name that is true in every row.
- Words that it doesn't know, under a name that it doesn't know, pass too.
- A flag that is only a label, such as `metered`, is refused until it is called `note_metered`. So are `p_peak_mw` and `e_max_mwh`, which 0.5.0 took.

The parser has no clock, so only a date of building counts as past, and only before this release's year.

## Files that are in force

A scheduler's lists are stored in the registry, and refusing one at the upgrade would stop every area's schedule. So they stay in force under an alarm, and only new ones are refused. `devices.csv` has
the same waiver as other newly refused files.
