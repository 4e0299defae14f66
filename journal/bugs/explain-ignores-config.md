# explain-ignores-config

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `explain a001 --config config.toml` said nothing of a fallback, where the area's folder was named `a001`.
- **Cause:** A folder of that name always won.
- **Fix:** `--config` or `--cycle` asks the cluster, unless `--summary` is given with a folder.
- **Cost:** None.
- **Test:** `test_explain_asks_the_cluster_beside_a_folder_of_the_areas_name` in `crates/console/browser/test_console.py`, seen to fail without the fix.
