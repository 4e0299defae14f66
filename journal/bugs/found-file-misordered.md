# found-file-misordered

State: open. Rank 1.

- **Found by:** the seeded histories of [the delivery log](../deliveries.md), in 1 of 1,000 for two copies and 3 of 900 for two schedulers. It hasn't been shown on the real programs.
- **How it showed:** An older list stood with no alarm. Each case has a delivery to a stopped process, and a further fault.
- **Cause:** By reading only. Under a wrong clock, a scheduler dates a file that it finds at its start, and so after a cut-off scheduler's later one (seed 351).
  A repeat that is found under such a clock is forgotten (826). The schedulers' seed 314 and the copies' 697, which have restores, weren't traced.
- **Test:** `HISTORIES=1000 cargo test -p flexgate-area -p flexgate-scheduler --lib histories` fails. Seed 351 is an expected failure, in the scheduler's `histories.rs`.
