# retired-replica-signs-renewals

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A removed replica's key, whose certificate had ended, made a scheduler that emptied `outages.csv`.
- **Cause:** A renewal needed a record only once its signer was revoked.
- **Fix:** [Every renewal needs one](../renewal.md#lines), whoever signed it. A replica's key could then still pass one off as lost in a restore. Now a lost one is taken in only if [its holder has endorsed it](../renewal.md#a-lost-renewal).
- **Cost:** A read and an entry at a renewal's first use, and about 700 bytes in its certificate. A lost renewal of a 0.4.0 client works only while its signer is a member with a valid certificate.
- **Test:** `a_revoked_replicas_renewals_stand_but_not_what_a_thief_signs_with_its_key` in `crates/flexgate/tests/replicas/renewal.rs`, which asserted the opposite. The tester's script failed on `7cef2689`. `renewal-passes-for-lost.py` failed before the second fix.
