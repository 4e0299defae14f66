# fallback-drops-room-for-curves

State: open. Rank 1.

- **Found by:** a model, whose script this is.
- **How it showed:** An area declared the swing of a Q(U) curve as its tolerance, and was then held. Its line was scheduled at 99.4%, and carries 103.3% at the top of the area's band. The schedule had no alarm, and only the area warned that it may miss by more than the grid keeps room for. On its summary, the line was scheduled at 89.5%.
- **Cause:** Not traced. The room that is kept for an area on fallback seems to leave out the tolerance that its summaries declared.
- **Still open:** No fix was tried, for lack of time.
- **Test:** Its script.
