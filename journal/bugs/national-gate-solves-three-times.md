# national-gate-solves-three-times

State: open. Rank 3.

- **Found by:** a model developer, in [the national day](../national-day.md).
- **How it showed:** With 3,800 areas and no fault, publishing took 36 to 68 s from the gate. A tester had 11 to 24 s on 0.6.0, on other machines. With 10,000 areas on the same machines, the solve took 172 s where 0.6.0's took 83, and that schedule had every area on plan.
- **Cause:** Not traced. Each gate stored two or three drafts, about 20 s apart, so the day seems to be solved that often. The studies of outages are 45% of the time.
- **Tried:** Nothing yet.
- **Test:** None. It takes a national fleet.
