# long-day-runs-out-of-files

State: fixed. Rank 2.

- **Found by:** a model tester, before 0.3.0 was released. `0e0760a` held at 288 periods, with 879 files open.
- **How it showed:** With 288 periods, a rolling forecast and the usual limit of 1,024 open files, every third schedule was `unverifiable`: "its pages are lost". Nothing was lost.
- **Cause:** Each period stays in the pack of the summary that first had it. Each proof that was loaded opened every pack anew, and an area holds about four proofs. Any failure to open a pack counted as its loss.
- **Fix:** A process holds each pack open once. A load still looks at the folder, and shares a descriptor only if it is of the file that now has that name, so a removed or replaced pack is noticed as before. A pack that exists but can't be opened has a message of its own.
- **Cost:** One `stat` for each pack that is loaded. An area still needed an open file for each pack, [which was too many for a week](long-week-runs-out-of-files.md).
- **Test:** `proofs_that_share_packs_hold_each_open_once` in `crates/certificate/src/spool.rs`, seen to fail without the fix.
