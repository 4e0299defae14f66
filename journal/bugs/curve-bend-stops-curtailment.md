# curve-bend-stops-curtailment

State: fixed. Rank 3.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** With an 8 MW plant on the curve `4:0 8:-2.6`, a set was 4.93 MW wide at half sun and 1.01 MW just above it. Behind a 3.5 MVA line, one period above the bend left the area with no summary,
  and the message named the line and not the curve. A straight line, typed as a table and rounded to kvar, lost nearly half of its range.
- **Cause:** Blends stay on a curve only between two knees, so a set uses [only the top stretch](../../docs/internals/curves.md). So does the search for a fallback, which was not run. Even a bend of 0.5 kvar is a knee.
- **Fix:** Where export breaks a limit at the bottom of the top stretch, the day [caps the plants that bear on it](../../docs/internals/curves.md#flexible-plants) at their knees.
- **Cost:** A set still has one stretch, so it is narrow just above a bend, however slight. A day with bent curves takes one or two more power flows a period.
- **Test:** `a_plant_is_turned_down_past_its_knee_where_the_limits_need_that` in `crates/summariser/tests/summaries/curves.rs`.
