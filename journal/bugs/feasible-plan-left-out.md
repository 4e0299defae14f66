# feasible-plan-left-out

State: open. Rank 3.

- **Found by:** a model tester, with a generator that it wrote from the manual alone.
- **How it showed:** In three of 380 areas, all with wind farms, the day's feasible plan was no series of the set. The nearest series left it in 70 to 79 periods. 0.3.0 does the same.
- **Cause:** The plan was a witness only while every store's baseline was its plan, which one house battery undoes. Losses bend the side of most export, so the lowest ring's chord passed up to 0.4 MW within the plan. Stores usually make that up, but here they were small or nearly empty. We had suspected the baseline, which is the cause in one period only.
- **Fix:** The plan with the stores on their baseline is a witness, unless the network is weak or the last proof pulled it in.
- **Cost:** One witness a period.
- **Test:** `a_small_battery_that_leaves_its_plan_makes_no_plant_curtail`, in the summariser.
- **Still open:** With wind and empty batteries, a set leaves out a plan that a power flow finds safe, by 59 kVA in a small case. `tests/bugs/certify/feasible-plan-left-out.py` shows that, as an expected failure.
- **Left:** One of the areas now follows its plan all day. One misses its first period by 0.14 MVA of 150, while its battery leaves its lower limit. The third still misses in most periods, by up to 0.12 MVA of 90. Its plants give all they have, so at the band's low end the losses take up to 0.02 MW more than the plan says, and it has only house batteries to make that up. So no set could hold its plan, though a nearer series may exist.
