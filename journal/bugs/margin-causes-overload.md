# margin-causes-overload

State: fixed. Rank 1.

- **Found by:** a model tester, in the fix of [no-margin](no-margin.md). No release has it.
- **How it showed:** A schedule overloaded a line, left its trip unsecured or broke a ramp, to keep room on two other lines for an area's tolerance.
- **Cause:** Entering a margin had an overload's penalty, in the strict solve too. That is five times a guard's.
- **Fix:** A schedule that breaks a limit, or isn't secure, is compared with one that has no margins, limit by limit. Margins that did
  harm are given up. See [no-margin](../no-margin.md#margins-must-give-way).
- **Cost:** With tolerances, such a day takes one more ordinary solve, and up to four more full ones if margins did harm. That wasn't
  timed on a large grid. A solve that begins in haste keeps no margins. If the comparison isn't ready by 7/8 of the time to the deadline,
  the first schedule stands, with its alarms, and any violation is `unproven`.
- **Test:** `crates/optimiser/tests/day/margins.rs`.
