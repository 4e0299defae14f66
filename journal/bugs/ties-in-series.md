# ties-in-series

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With one section behind another, the outer one was in nobody's fallback.
- **Cause:** Each load was found by turning that tie alone, so an outer section behind an open tie had none, and an inner one held the
  outer's.
- **Fix:** The area finds which buses each tie cuts off, and works out each load with the ties before it closed and those behind it open.
  Not mended: while the inner tie is with a neighbour and the outer is not, no area's network has the outer section.
- **Cost:** An area with two ties or more builds one more network for each tie and reading.
- **Test:** `a_section_behind_another_counts_once_whichever_ties_are_closed` in `crates/agent/src/enrolment.rs`, not run without the fix.
  `tests/bugs/orders/ties-in-series.py` shows the bug on `0e0760a`.
