# folder-swap-loses-put

State: fixed. Rank 1.

- **Found by:** a model tester's checker, under random faults, on `fdea186`.
- **How it showed:** A running scheduler's folder was replaced by an old copy while a `PUT` was under way. The `PUT` was answered 200, but the registry never had the file. That happened to 2 of 65 such deliveries in one run.
- **Cause:** An old copy was judged only against the registry, so it replaced a delivery that was still on its way there. The call then waited only until no file of that name was due.
- **Fix:** A file that couldn't undo a delivery in the registry can't undo one that is on its way. That covers a delivery that was answered 202 too. The call waits for its own content, and answers 409 if another delivery took its place first.
- **Cost:** Of two `PUT`s that overlap, the first may get 409.
- **Test:** Both in `crates/scheduler/src/deliveries/desk/tests.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
