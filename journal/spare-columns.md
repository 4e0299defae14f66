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
| Forbid by the name's words, and then by the cells | 0.6.0 did. Three rounds of testers each found more words: `status_id`, `EinheitBetriebsstatus`, a factor `k`, and a header that was a whole file. A list of dangers is never whole |
| Demand `note_` of every label | It breaks the labels that the manual promises |
| **Pass only for a listed reason** | Chosen. A word that we lack now costs a refusal with advice, and not a wrong schedule |

A column that changes nothing passes, so pandapower's export works while every `in_service` is true and every `scaling` is 1. The first file that marks a device out is then refused, by name.
That needs a known name: `ausser_betrieb` that is true in every row, and `verfügbar` that is 0, both passed before.

`type`, `unit`, `state` and `phase` are labels in one export and qualifiers in another, so their cells must show which.

## What it can't tell

- A label may still be misused, as by a `comment` that says "retired".
- The parser has no clock, so a date of building counts as past only before this release's year.

## Files that are in force

Refusing a stored list at the upgrade would stop its area, or every area's schedule. So it stays in force under an alarm. Its feed will send the same columns again, so those go on passing while they are merely unknown.
We didn't keep 0.6.0's lists to decide that. A column stops being excused when its cells hold a false flag, mixed flags, a date or a unit, which covers most of what they refused. One that comes to say `stillgelegt` passes under the standing alarm, where 0.6.0 refused it.
