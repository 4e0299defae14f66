# renumbering-unnoticed

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A MATPOWER network with two bus numbers traded was accepted, and a spur carried 296%.
- **Cause:** Buses were compared only by name, and only pandapower's names were read.
- **Fix:** Buses are matched by `bus_name` too, and else by their branches: see [the design](../renumbering.md). Unnamed buses that nothing
  in the network tells apart can still trade numbers.
- **Cost:** A rebuilding that looks just like a renumbering is refused until the buses have names.
- **Test:** `no_export_moves_a_reference_of_any_kind_unnoticed` in `crates/grid/tests/inputs/renumbering.rs`. It was written with the fix,
  and only the script was seen to fail without it.
