# reimport-misleads-old-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** Step 2 of the upgrade imported a folder again while its area still ran 0.2.0. That told a store which can give 0.3 MW to give 1.5.
- **Cause:** 0.2.0 takes the new columns of `devices.csv` for spare ones, and they hold the limits that differ with direction.
- **Fix:** The changelog has files mended and imported in a copy, which replaces the folder in step 6, while the area is stopped. Going back needs the old folder.
  Besides, `import` leaves out `limit_profile` where no device uses it. 0.2.0 refuses a file that lacks a column and has unknown ones.
  Cautious figures in the old columns were considered, but none can stand for `e_min_mwh`.
- **Cost:** 0.2.0 still takes a file with a flexible CHP plant, or one written by hand, so there only the order of the steps protects. To add a spare column to an imported file, add `limit_profile` too.
- **Test:** `an_imported_file_is_one_that_the_release_before_refuses` in `crates/grid/tests/inputs/import.rs`, seen to fail without the fix. With the real 0.2.0, the tester's script now shows the file refused.
