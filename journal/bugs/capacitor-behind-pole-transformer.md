# capacitor-behind-pole-transformer

State: fixed. Rank 2.

- **Found by:** a model tester who hadn't seen the code, on French and Japanese networks of its own design.
- **How it showed:** One area's set left out 15.6 MVA and forced 8.7 MW off a lawful plan. Another kept a sliver, declared a tolerance in 39 periods and took 12 s. A third was refused as too rigid, and a fourth for the wrong limit.
- **Cause:** The tracer put all of a section's shunts at the bottom of its spine. A feeder's capacitor then drew through a 50 kVA transformer, whose voltage fed back with a gain of about 1, and drifted until the lanes gave up.
  Split busbars, forecast error and the layout all looked guilty first.
- **Fix:** The shunts stand at their own middle. The first two areas now leave out 0.55 and 0.78 MVA at worst, and the second takes 0.9 s. The third is certified, and the fourth names the right limit.
- **Cost:** None that showed over 120 areas.
- **Test:** `crates/summariser/tests/summaries/shunts.rs`.
