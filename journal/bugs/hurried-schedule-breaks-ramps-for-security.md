# hurried-schedule-breaks-ramps-for-security

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a pause, a plant with a ramp of 20 MW was told to fall by 320 MW, only to be secure sooner.
- **Cause:** The penalties of 24 guards outweighed a ramp's. Only the strict solve undid that, and haste skips it.
- **Fix:** A hurried schedule with an unproven violation is solved again with the guards at a hundredth of their penalty (`secure/rank.rs`).
  That stands if it has clearly less violation, and is ready by 7/8 of the deadline.
- **Cost:** Such a schedule is published later.
- **Test:** Its script.
