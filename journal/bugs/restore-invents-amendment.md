# restore-invents-amendment

State: fixed. Rank 1.

- **Found by:** the schedulers' seeded histories, at their third seed. No release has it.
- **How it showed:** After a registry's restore, `outages@3.1.csv` stood with the bytes of `outages@3.csv`, though nobody had sent that. A person's real `outages@3.1.csv` then got 409.
- **Cause:** Any two revisions with one number were ordered by date, even equal ones. A scheduler whose own file had the later date took it for lost, and delivered it as the next amendment. By the same rule it could put a lower amendment over a higher one that had got 200.
- **Fix:** Dates decide only where a receiver or the ledger chose the amendment, since only those begin again after a restore.
- **Cost:** The amendment by which a scheduler undoes an administrator's bad file looks like a sender's. After a restore it is therefore ordered by its number.
- **Test:** Both tests of `crates/scheduler/src/deliveries/histories/mod.rs` fail without it.
