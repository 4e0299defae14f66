# Leads about object stores, backups and archives

Testers, all models, left these as suspicions. A name links to the account of a real bug.

| lead | what was tried | outcome |
| --- | --- | --- |
| The systemd units can't write to a folder store | Reading | [units-cannot-write-folder-stores](bugs/units-cannot-write-folder-stores.md) |
| A page that can't be read just now is taken for lost | A script | [unread-page-is-pruned](bugs/unread-page-is-pruned.md) |
| A rollback that loses only writes with no event | A script | [backup-drops-last-meter-rows](bugs/backup-drops-last-meter-rows.md) |
| A file system with no holes | A simulated disk | [no-holes-end-pruning](bugs/no-holes-end-pruning.md) |
| Filling a new store raises an alarm of damage | A script | [new-store-called-damaged](bugs/new-store-called-damaged.md), which is open |
| A pair compares pages by length | A script | [damaged-pages-replace-standbys](bugs/damaged-pages-replace-standbys.md). Damage to a file that doesn't grow stays at its own copy, and the other's proof still holds |
| A returning standby gives an abandoned proof its name in a shared store | Two archives and one store | [returning-standby-takes-stored-name](bugs/returning-standby-takes-stored-name.md) |
| An empty input file breaks clearing | Reading | Mended earlier: no hole of no length is punched |
| A pruned proof comes back from the other copy | Reading | Mended earlier: the archive notes the digest of each |
| After a restore, a backup from behind the horizon is called damaged | Reading | Mended earlier: such pages are read from the stores, and a store that doesn't answer has its own message |
| After `archive_store` changes, pruned proofs are only in the old one | Seeded histories | So it is, and the manual says to keep that store |
| A store is swapped for a partial copy under the same name | Reading | It is silent damage like any other, which a read or the audit finds. Nothing is deleted on a marker's word, and listing a new store has all of them read whole before an old one may go |
| A replica that outlives a restore keeps the abandoned payloads | Reading | Left so. They may be the last copy of that history, and they don't grow |
| Lists read moved pages one by one | Reading | Left so. A long span is slow, and may time out, but gives no wrong answer |
