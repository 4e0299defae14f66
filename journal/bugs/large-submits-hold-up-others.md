# large-submits-hold-up-others

State: open. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** Replicas sent each other 100 Mbit/s. One operator's 127 areas each submitted 3.9 MB, and six other areas fell back.
- **Cause:** Uploads queue by arrival, whatever their size or sender, and after 200 ms each goes to every replica.
- **Fix:** None yet. [The work on overload](../overload.md) leaves it open.
- **Test:** None in the project.
