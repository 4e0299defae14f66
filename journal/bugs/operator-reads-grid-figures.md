# operator-reads-grid-figures

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `ReadSchedule` gave areas and operators the names of contingencies, with ratings and loadings.
- **Cause:** Only the grid's own schedule was withheld, and not the findings.
- **Fix:** They get the findings' leaf in their place, so the ID still checks. The schedule's alarms named elements too, in views, lists of
  cycles and the timeline. They now get only what is broken, and not where.
- **Cost:** A new form of schedule on the wire, so operators must update their consoles and `flexgate` before the replicas. Areas'
  deliveries are unchanged.
- **Test:** `areas_and_operators_learn_nothing_of_the_grids_elements` in `crates/registry/tests/api/parties.rs`. That was written after the
  fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
