# rotation-or-sale-misses-certificate

State: fixed. Rank 1.

- **Found by:** a model developer, on `c118aa5a`, from two leads and from reading their code.
- **How it showed:** Another copy of the authority's folder issued an area's certificate on a fast clock. Its key still started the area after a rotation, if the clock was over a day fast, and after a sale, if it was an hour fast.
- **Cause:** Three gaps in [the rule for certificates that are dated ahead](../renewal.md#certificates-that-are-dated-ahead). `--keep` applied it only a day ahead. `enrol` had no authority's folder, so it went by date alone.
  And a revocation that the registry refused for its fast clock left its note, so that what was signed next seemed to know of the coming hour's orders.
- **Fix:** Every revocation and handover goes through one function, with the whole reach. Its note [stays only once the order is accepted](failed-revoke-leaves-note.md).
- **Cost:** After a rotation or a sale, a copy of the folder that lacks the note signs certificates that are denied, where that ended after a day. `revoke --keep` with that copy mends it. A handover needs the folder.
- **Test:** `tests/bugs/cluster/rotation-or-sale-misses-certificate.py`, plain, with `--sale` and with `--refused`. All three fail on `c118aa5a`.
