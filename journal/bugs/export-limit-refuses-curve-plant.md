# export-limit-refuses-curve-plant

State: open. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A flexible park on a cos φ(P) curve, in an area that may export 1 MW, got no summary.
- **Cause:** Plants were held below a knee only for voltages and currents.
- **Fix:** One was tried in `3d611016`, and undone. It ran power flows for each side of each period whenever a day was made. On 3,000 buses that took over 2 s, so wrong outputs stood for 4.5 s where 3 s is promised. The choice must be kept off that path.
- **Cost:** None.
- **Test:** Its script, an expected failure. `removed-list-acts-after-three-seconds` caught the delay.
