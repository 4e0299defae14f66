# folder-swap-loses-put

State: open. Rank 1.

- **Found by:** a model tester's checker, under random faults, on `fdea186`.
- **How it showed:** A running scheduler's folder was replaced by an old copy while a `PUT` was under way. The `PUT` was answered 200, but the registry never had the file. That happened to 2 of 65 such deliveries in one run.
- **Cause:** By reading, `Desk::confirm` waits only until no file of that name is due. That is also so once an old file has taken the sent one's place.
- **Fix:** None yet. It should wait for the sent content itself, and fail the call if that has gone.
- **Cost:** None.
- **Test:** None in CI.
