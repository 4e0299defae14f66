# drill-blames-right-fallback

State: open. Rank 3.

- **Found by:** a drill on a strained transmission grid.
- **How it showed:** An area whose supply voltage the grid couldn't keep was put on fallback, as the manual says. The drill then reported promise 3 as broken.
- **Cause:** `needless`, in `crates/promises/src/rules/fallback.rs`, takes every real summary to be usable.
- **Fix:** None yet. The checker needs evidence of the supply, or it would excuse any summary that a scheduler drops.
- **Cost:** None.
- **Test:** None.
