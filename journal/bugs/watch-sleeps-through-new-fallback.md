# watch-sleeps-through-new-fallback

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A neighbour's declaration moved an area's fallback, and its `Watch` slept for 19 s.
- **Cause:** The revision rose with no event, and only events woke polls.
- **Fix:** An area's event also wakes each neighbour whose revision has reached it.
- **Cost:** None.
- **Test:** `a_neighbours_figure_for_a_section_wakes_a_watch` in `crates/registry/tests/api/parties.rs`. That was written after the fix, and
  not seen to fail. The tester's script fails on `7cef2689`, and holds now.
