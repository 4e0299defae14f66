# old-disk-stays-active

State: open. Rank 1.

- **Found by:** reading the code.
- **How it showed:** It has not shown. It is what the fixes of [old-disk-overwrites-newer](old-disk-overwrites-newer.md) and [clone-shares-incarnation](clone-shares-incarnation.md) leave, while the other copy doesn't answer.
- **Cause:** Only the other copy knows of newer inputs, so the older runs once that has been away for 11 s. And an image of a whole disk passes for a restart, as does a copy where files have no creation time: it resumes, and uses its token.
- **Fix:** None was tried. The registry could keep a count of each area's inputs.
- **Cost:** The area goes by old inputs, with no alarm for that, until they are delivered again. An image that is cut off writes under its original's incarnation.
- **Test:** None.
