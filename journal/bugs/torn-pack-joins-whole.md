# torn-pack-joins-whole

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A replica with a pack cut short joined as healthy. After each disk in turn, 993 of 2,064 summaries were gone.
- **Cause:** Nothing tied `whole-pages` to the packs that it spoke for.
- **Fix:** Version 2 records each pack's length. A shorter or missing pack, or a gap that the start's scan finds within that length, voids it on the disk at once. A record whose head survives a cut no longer counts. Version 1 is taken for joining, and the history is then walked in the background.
- **Cost:** A start looks at every pack's length. After the upgrade, and after such damage, the whole history is walked once, and `/health` fails until that ends.
- **Test:** `a_replica_with_a_torn_pack_joins_only_once_it_has_its_payloads_back` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
