# The area's crates

## The problem

`crates/area` had 127 files and 23,000 lines, besides its tests, and any of them could use any other. Seventy were in one circle of imports, so no part could be read without the rest.
That count follows each `use` line to the module that it names, a `mod.rs` included. An earlier review, which counted otherwise and before [numbered documents](area-documents.md), found 36.
Only a comment kept the state machine from the threads and the network. The gateway depended on the whole process for a config file and some messages.
The types also had a private vocabulary, in which `Desk` meant two things and `Witness` something other than in the proofs.

## The decision

It is five crates, made by moves. No behaviour and no stored format changed. [Inside an area](../docs/internals/area.md) says what each holds.

| crate | uses | lines, without test folders | largest circle |
| --- | --- | --- | --- |
| `proofs` | none of these | 900 | under 4 files |
| `agent` | `proofs` | 2,600 | under 4 |
| `station` | those two | 13,100 | 17: `record`, `search` and `outputs` |
| `area` | those three | 6,600 | 13: the runner, `intake`, `pair` and `solver` |
| `pool` | `station` | 140 | none |

`station` doesn't name tokio among its dependencies, so the compiler now keeps tasks out of the decisions. `pool` is tiny, but with it the gateway needs nothing of `area`.

These pointed the wrong way:

| what | the cut |
| --- | --- |
| The uploader read the whole `Config` | It has its own `Settings` |
| The agent used `Saved` and `Tie` | They moved into it |
| The state machine used `Urgency` and `drift_mva`, and the config used `outputs_folder` | They moved into `station` |
| The outputs' timestamp opens its file as the board of turns does | It moved up into `area`, its only user |
| `impl Site for Arc<Station>` and `impl Confine for Case` would break Rust's orphan rule | `Site`'s futures take `self: &Arc<Self>`, and the second moved beside `Case` |
| The inputs used two constants and `Figures` from the record | They moved into `inputs` |

**A wrong guess:** the plan was that the split alone would end the large circle. It left one of 33 files inside `station`, which only the last cut broke.
The plan also had `Clocks` and `lock` move down, which nothing needed, and it missed the orphan rule, since that is no import.

## What it costs

- Most of `station`'s modules are public, since the runner and its tests use them. The compiler no longer reports a public item there that nothing uses. What was private to a module still is.
- The scenarios stay in `area`, since they drive a whole runner. So do the uploader's, which need real proofs, and two of its methods are public only for them.
- Each log line's target follows its crate: `flexgate_area::agent` is now `flexgate_agent`, and `flexgate_area::station` is `flexgate_station` or `flexgate_area::runner`. No default, script or page named one. The metrics keep their prefix.
- Build times were not measured.

## Not done

`pair`, `intake` and `solver` stay in one crate, since the first two are mostly methods of `StationRunner` and use its private fields. Parting them needs an interface, which is a redesign.
`record`, `search` and `outputs` stay in one circle, since the record stores what the other two make of it.

## The names

Older entries in this journal use the names on the left. The file `/dev/shm/flexgate-seal-*` keeps its name, so that an upgraded area still finds it.

| was | is | was | is |
| --- | --- | --- | --- |
| `Station` | `StationRunner` | `Hearing` | `Review` |
| `Seal`, `Imprint` | `OutputsTimestamp`, `Fingerprint` | `Docket`, `Bench` | `ReviewList`, `ReviewState` |
| `Depot` | `ArchiveUploader` | `Witness`, `Testimony` | `NoteCheck`, `NoteCitations` |
| `Shelf`, `Parcel` | `AreaObjects`, `StoredProof` | `Notary` | `NoteRequests` |
| `Private` | `PrivateProof` | `Switchyard` | `PointOverlay` |
| The state's `Desk` | `OutputWriter` | `Memento`, `Keeper` | `LastMoveFile`, `PastFile` |
| The intake's `Desk` | `InletRole` | `Counter` | `RequestServer` |
| `Course` | `Execution` | `Ration` | `QuotaBudget` |
| `Told` | `PeriodRows` | `Outlet` | `RegistryProgress` |
| `Post`, `Share` | `EventSender`, `OutputsLock` | `Lot` | `FileBatch` |
| `heritage.rs` | `last_summary.rs` | `shelves.rs` | `proof_files.rs` |
