# unused-row-races-gateways-death

State: fixed. Rank 1.

- **Found by:** CI, in `tests/bugs/gateway/unused-row-erases-others-point.py`, in one run of three. 0.5.0 has the same rule.
- **How it showed:** A second gateway had the first one's breaker with a `used` of 0. When the first died, the breaker's open state was erased, and valid outputs loaded a line to 147%.
- **Cause:** [Such a row dropped the point](unused-row-erases-others-point.md) unless another gateway had read it since, because a gateway that has moved looks just like that.
  We first took this for a window of 10 s. It was as long as the reader's outage: a reader that was already dead lost its point too. So did one whose twin dropped a point that both had read.
- **Fix:** A gateway takes only its own names off a point. If the others are silent and haven't spoken since, the point is an orphan, which may be dropped or still meant.
  The area forgets an orphan only when its branch, device or tie stands the same without it: the files agree, a later row speaks for it, or another point does. Until then the area holds, and says which row it needs.
  A gateway's earlier name is its own only if that folder is gone from the same host. It sends those in one more field, and nothing stored has changed.
- **Rejected:**

  | option | why |
  | --- | --- |
  | Ask the reader to repeat itself at once | It only shortens the window, and a dead reader never answers |
  | Believe every earlier name in the state folder | A second gateway is easily made by copying the first, and would inherit its name |
  | Keep an orphan's state, and go on | That is [moved-gateway-keeps-dropped-point](moved-gateway-keeps-dropped-point.md), with the line as overloaded |
  | Let any delivery of the list end the hold | A feed's next list, about other switches, would erase the state |
  | Let the gateway that brought the state clear it | Which of two twins brought it is chance |

- **Cost:** A gateway that has changed its host name, and drops a point whose last state differs from the files, now needs a row for it.
  An area that has missed a move still takes a new unused row as the operator's word that the point is gone, as its message says.
- **Test:** `a_dead_gateways_state_stays_until_it_is_replaced_whenever_another_leaves_it_unused` and three more in `crates/area/src/runner/tests/point_overlay.rs`, all seen to fail without the fix.
  With real processes, a reader that was killed just before the other's start gave 147% before and a hold after, also when the other had a copy of its notes.
