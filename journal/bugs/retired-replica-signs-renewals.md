# retired-replica-signs-renewals

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A removed replica's key, whose certificate had ended, made a scheduler that emptied `outages.csv`.
- **Cause:** A renewal needed a record only once its signer was revoked.
- **Fix:** [Every renewal needs one](../renewal.md#lines), whoever signed it.
- **Cost:** A read and an entry at a renewal's first use. For 30 days after forming, a restore or the upgrade, a signer that has neither ended nor been revoked can pass one off as lost. It then shows on the timeline.
- **Test:** `a_revoked_replicas_renewals_stand_but_not_what_a_thief_signs_with_its_key` in `crates/flexgate/tests/replicas/renewal.rs`, which asserted the opposite. The tester's script failed on `7cef2689`.
- **Reopened:** For 30 days after forming, a restore or the upgrade, a replica's unrevoked key can pass a certificate off as a lost renewal, which outlasts its revocation. `tests/bugs/cluster/renewal-passes-for-lost.py` is its expected failure.
