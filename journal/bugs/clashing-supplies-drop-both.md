# clashing-supplies-drop-both

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Two areas on one bus had supplies that don't overlap, and both went on fallback. In a fleet of 380, 111 did.
- **Cause:** The solve split the difference, and everyone who was then outside was dropped. Their supplies still pulled in the next solve,
  with a violation's penalty.
- **Fix:** Before the solve, each bus keeps the supplies that share the voltage which suits the most areas. If the solve misses supplies on
  both sides, as across a short line, the lesser side goes first. A supply that is given up leaves the solve, and its miss is its own area's
  violation.
- **Cost:** An area whose supply is given up may end further from it. A clash between buses takes another solve.
- **Test:** Its script, and `of_two_supplies_that_clash_on_a_bus_or_across_a_short_line_one_is_kept` in `crates/scheduler/src/plan.rs`.
