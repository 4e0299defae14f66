# redated-folder-undoes-delivery

State: open. Rank 2.

- **Found by:** a model tester's checker, under random faults, in both runs of one seed.
- **How it showed:** A stopped scheduler's folder was restored with new dates. An old `transmission.m` in it then came into force, in place of a later delivery.
- **Cause:** No read had ever shown that file in the registry, so it probably looked just like a delivery made while the scheduler was down. That is not confirmed.
- **Fix:** None yet. The former versions beside it could show that the whole folder is old.
- **Cost:** None.
- **Test:** None.
