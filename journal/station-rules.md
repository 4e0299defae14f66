# Four rules for the station's outputs

Model testers showed 19 ways in which `7cef2689` left an unsafe output unannounced, or passed on charge that was gone. Most broke one of four
rules. The options below were weighed by reading, and only the chosen ones were built.

| rule | where | rejected |
| --- | --- | --- |
| The running period is always judged | `unordered_period` in `state/steering.rs` | A hold in the journal: orders replace all later ones, and a late schedule would seem to have been followed |
| Stores are booked from what the plant may have followed | `Desk::gains`, `Account::spilled`, `missed_since` | Booking a stuck file's rows alone: the API and gateways give a hold meanwhile. A gap: it counts full power, and so withdraws safe outputs |
| Every write of outputs or journal has a deadline | `state/desk.rs` | One deadline of 2.25 s: a slow look at files that are right would withdraw them from the API |
| The newest view counts, whatever is under way | `take_view` in `state/mod.rs` | Keeping the highest revision heard: a restored registry goes back, and may use an incarnation again |

## Real change or restatement

`a_load_may_be_restated_before_its_forecast_or_under_another_id` rules out keeping a dropped row with the figures under which it was last
applied. Time tells nothing either, since a feed that rolls each cycle comes sooner than 15 minutes. Only the overlapping rows of the next
forecast tell the two apart. The bound of a quarter was chosen before any run, and leans to doubt, in which outputs are judged both ways.

## A drill's skipped time

Drills skip time by an offset on the time of day, which against the boot clock looks like a pause. The clock that stamps files has no such
offset, so a leap is a gap only if that clock leapt too, or the replicas alone did.
