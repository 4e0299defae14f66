# rigid-line-collapses-period

State: fixed. Rank 2.

- **Found by:** a model tester, with a generator that it wrote from the manual alone.
- **How it showed:** One period of an industrial area kept a few percent of its neighbours' size, and left out its own feasible plan.
- **Cause:** The proof left the centre no room at a line that it loads to 80%, so the sketch was shrunk seven times.
- **Fix:** The period came back with the commit "Bound a rating's flow and voltage under its own shortfall together". We didn't isolate that from the tracer's changes beside it. Other centres are now also tried with the whole sketch before it is shrunk, which didn't help here.
- **Cost:** None.
- **Test:** None of its own.
