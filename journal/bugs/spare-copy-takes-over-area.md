# spare-copy-takes-over-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `flexgate areas` ran `a001.old` beside `a001`, and the copy passed a schedule on old files.
- **Cause:** Every folder with a config was run.
- **Fix:** `areas_in`, which the gateway and `handover` use too, leaves out a folder that has the identity of an area whose own folder
  stands beside it. A lone folder of another name still runs.
- **Cost:** Each look reads every config and certificate.
- **Test:** `a_spare_copy_beside_an_areas_own_folder_is_not_run` in `crates/pool/src/lib.rs` was not seen to fail. The script fails on
  `7cef2689`.
