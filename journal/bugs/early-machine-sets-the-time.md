# early-machine-sets-the-time

State: fixed. Rank 1.

- **Found by:** a model tester. `0e0760a` has it too.
- **How it showed:** A machine with a replica and a scheduler booted first, with its clock a day fast. The open cycle was skipped by 96 periods, and no order moves a cycle back.
- **Cause:** After 5 s the scheduler let one replica's clock do, checked only against its own, which was the same clock. It then kept that time in every tie.
- **Fix:** A lone replica counts with the time that it has agreed with the others, and only if one of their clocks bore that out. `Ping` says whether one did.
- **Cost:** One more field in `Health`. A scheduler that starts with one replica in reach, whose time no other bears out, closes no gate until it hears a second. It warns.
- **Test:** `tests/bugs/schedules/early-machine-sets-the-time.py`.
