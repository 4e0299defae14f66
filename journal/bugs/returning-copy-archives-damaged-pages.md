# returning-copy-archives-damaged-pages

State: fixed. Rank 2.

- **Found by:** a model tester, on the early copying of pages. The program before that change has it too, with the same faults in a second cycle. This script gives no verdict on it.
- **How it showed:** A block of the active copy's pages was damaged, and its machine failed after the gate. The standby archived a sound proof. The first machine came back, counted as a standby with no warning, and archived its own damaged pages. Once the second was lost, `audit` refused the only proof that was left.
- **Promise:** docs/standby.md: a standby must have "the proofs and the archive", and otherwise "they are sent".
- **Cause, by reading:** `copy_from_state`, in `crates/area/src/runner/pair/proof_files.rs`, fills a standby's archive from its own `state` by name and length, whether or not this process has checked those pages. Nothing checks them when the archived proof comes. It shows with `archive/early` removed too.
- **Elsewhere, by reading:** `early::take` is a second way in, since an active copy fills `early` unchecked, and may be a standby when it takes from it.
- **Fix:** A standby checks the pages of each proof that enters its archive, whether it was sent or is its own. If they are damaged, their files are sent once more.
- **Failed:** Copying from its own disk only the files of proofs that it had checked. Then checking only the proofs that were sent. The script still failed, since its cause was a third way in: a waiting copy archives its own proofs in `settle`.
- **Test:** `tests/bugs/copies/returning-copy-archives-damaged-pages.py`.
