# curve-bend-stops-curtailment

State: open. Rank 3.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** With an 8 MW plant on the curve `4:0 8:-2.6`, a set was 4.93 MW wide at half sun and 1.01 MW just above it. Behind a 3.5 MVA line, one period above the bend left the area with no summary,
  and the message named the line and not the curve. A straight line, typed as a table and rounded to kvar, lost nearly half of its range.
- **Cause:** Blends stay on a curve only between two knees, so a set uses [only the top stretch](../../docs/internals/curves.md). So does the search for a fallback, which was not run. Even a bend of 0.5 kvar is a knee.
- **Fix:** None. A period with no centre could be tried again with its plants capped at their next knee. Slight bends could go into the bus's disc and the tolerance. A whole range needs [a term for each edge](../responding.md).
- **Cost:** Lost flexibility, and no summary or fallback for an area that must curtail past a bend.
- **Test:** None.
