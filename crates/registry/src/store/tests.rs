use disk::{RealDisk, SimulatedDisk};
use jiff::Timestamp;

use super::reads::STALL;
use super::*;

const PACK_BYTES: u32 = 2000;

fn payloads(numbers: std::ops::Range<u32>) -> Vec<Payload> {
    let bytes = |number: u32| number.to_le_bytes().repeat(1 + number as usize % 50);
    numbers.map(|it| Payload::new(bytes(it).into())).collect()
}

fn add(packs: &Packs, disk: &dyn Disk, payloads: &[Payload]) -> io::Result<()> {
    packs.add(disk, payloads, Source::Unknown, Timestamp::UNIX_EPOCH)?;
    packs.index(disk)
}

fn filled(disk: &dyn Disk, payloads: &[Payload]) -> Packs {
    let packs = Packs::open(disk, PACK_BYTES).unwrap();
    (payloads.chunks(7)).for_each(|lot| add(&packs, disk, lot).unwrap());
    packs
}

fn lacking(packs: &Packs, disk: &dyn Disk, payloads: &[Payload]) -> usize {
    let is_intact =
        |it: &&Payload| packs.holding(disk, it.digest) == Holding::Intact(it.bytes.clone());
    payloads.len() - payloads.iter().filter(is_intact).count()
}

fn flip(disk: &dyn Disk, path: &str, at: u64) {
    let byte = disk.read_span(path, at..at + 1).unwrap()[0];
    disk.write(path, at, &[!byte]).unwrap();
}

#[test]
fn a_start_reads_no_full_pack_and_few_indexes_however_long_the_history() {
    let (disk, all) = (SimulatedDisk::new(0), payloads(0..20_000));
    filled(&disk, &all);
    let (packs, indexes) = (
        disk.list(PAYLOAD_FOLDER).unwrap(),
        disk.list(INDEX_FOLDER).unwrap(),
    );
    assert!(packs.len() > 1000 && indexes.len() < 12, "{indexes:?}");
    let reopened = Packs::open(&disk, PACK_BYTES).unwrap();
    assert_eq!(lacking(&reopened, &disk, &all), 0);
    let unknown: Vec<_> = payloads(20_000..21_000)
        .iter()
        .map(|it| it.digest)
        .collect();
    assert_eq!(reopened.absent(&disk, unknown.clone()), unknown);

    // A start that read one of these would refuse it.
    let (name, version) = ("payload pack", 999);
    let title = disk::Format { name, version }.encode(&()).unwrap();
    for (count, pack) in packs.iter().enumerate() {
        disk.write(&format!("{PAYLOAD_FOLDER}/{pack}"), 0, &title)
            .unwrap();
        if count + 2 == packs.len() {
            assert!(Packs::read(&disk).is_ok());
        }
    }
    indexes
        .iter()
        .for_each(|it| disk.remove(&format!("{INDEX_FOLDER}/{it}")).unwrap());
    assert!(Packs::read(&disk).is_err_and(|it| it.to_string().contains("version 999")));
}

#[test]
fn a_power_cut_at_any_call_loses_nothing_that_was_confirmed() {
    let all = payloads(0..150);
    for calls in 0..400 {
        let mut disk = SimulatedDisk::new(calls.into());
        let mut confirmed = 0;
        for life in 0..3 {
            disk.fail_after(if life < 2 {
                calls / (life + 1)
            } else {
                u32::MAX
            });
            if let Ok(packs) = Packs::open(&disk, PACK_BYTES) {
                assert_eq!(lacking(&packs, &disk, &all[..confirmed]), 0, "{calls}");
                let absent = packs.absent(&disk, all.iter().map(|it| it.digest).collect());
                assert_eq!(
                    absent.len(),
                    lacking(&packs, &disk, &all),
                    "a torn one counts"
                );
                let lots = all[confirmed..].chunks(5);
                confirmed += 5 * lots.take_while(|it| add(&packs, &disk, it).is_ok()).count();
            }
            disk = disk.after_power_cut();
        }
        assert_eq!(lacking(&Packs::read(&disk).unwrap(), &disk, &all), 0);
    }
}

#[test]
fn damage_to_any_byte_of_a_pack_costs_at_most_one_payload_and_can_be_repaired() {
    let (clean, all) = (SimulatedDisk::new(0), payloads(0..12));
    filled(&clean, &all);
    let path = pack::path(1);
    for at in 0..clean.read(&path).unwrap().unwrap().len() as u64 {
        let disk = clean.after_power_cut();
        flip(&disk, &path, at);
        let packs = Packs::open(&disk, PACK_BYTES).unwrap();
        assert!(lacking(&packs, &disk, &all) <= 1, "byte {at}");
        let is_denied = |it: &Payload| packs.holding(&disk, it.digest) == Holding::Nothing;
        assert!(!all.iter().any(is_denied), "byte {at}");
        add(&packs, &disk, &all).unwrap();
        assert_eq!(lacking(&Packs::read(&disk).unwrap(), &disk, &all), 0);
    }
}

#[test]
fn a_damaged_or_missing_index_is_made_again_and_denies_no_payload_meanwhile() {
    let (disk, all) = (SimulatedDisk::new(0), payloads(0..500));
    let packs = filled(&disk, &all);
    let oldest = || format!("{INDEX_FOLDER}/{}", disk.list(INDEX_FOLDER).unwrap()[0]);
    flip(&disk, &oldest(), 1500);
    assert!(
        all.iter()
            .all(|it| packs.holding(&disk, it.digest) != Holding::Nothing)
    );
    assert!(lacking(&packs, &disk, &all) > 0);
    packs.index(&disk).unwrap();
    assert_eq!(lacking(&packs, &disk, &all), 0);

    // Found by a merge this time.
    flip(&disk, &oldest(), 1500);
    let more = payloads(500..2000);
    for lot in more.chunks(7) {
        packs
            .add(&disk, lot, Source::Repair, Timestamp::UNIX_EPOCH)
            .unwrap();
    }
    packs.index(&disk).unwrap();
    assert_eq!(lacking(&packs, &disk, &all), 0);

    disk.remove(&oldest()).unwrap();
    assert_eq!(lacking(&filled(&disk, &[]), &disk, &payloads(0..2000)), 0);
}

#[test]
fn a_record_whose_sync_failed_is_written_again_though_it_can_be_read() {
    let (disk, all) = (SimulatedDisk::new(0), payloads(0..2));
    add(&Packs::open(&disk, PACK_BYTES).unwrap(), &disk, &all[..1]).unwrap();
    // A process is killed between its write and its sync, and the next one's sync fails.
    let (path, later) = (pack::path(1), SimulatedDisk::new(0));
    add(&Packs::open(&later, PACK_BYTES).unwrap(), &later, &all).unwrap();
    let written = later.read(&path).unwrap().unwrap();
    disk.write(&path, 0, &written).unwrap();
    disk.fail_next_sync(PAYLOAD_FOLDER);
    _ = Packs::open(&disk, PACK_BYTES);

    add(&Packs::open(&disk, PACK_BYTES).unwrap(), &disk, &all).unwrap();
    let disk = disk.after_power_cut();
    assert_eq!(lacking(&Packs::read(&disk).unwrap(), &disk, &all), 0);
}

#[test]
fn a_repeat_takes_no_space_and_a_removal_gives_it_back() {
    use std::os::unix::fs::MetadataExt;
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    let all = [1, 2, 3].map(|byte| Payload::new(vec![byte; 1 << 20].into()));
    let packs = Packs::open(&disk, 64 << 20).unwrap();
    let megabytes = || {
        folder
            .path()
            .join(pack::path(1))
            .metadata()
            .unwrap()
            .blocks() as f64
            / 2048.0
    };
    (0..3).for_each(|_| add(&packs, &disk, &all).unwrap());
    assert_eq!(megabytes().round(), 3.0);
    packs.remove(&disk, &[all[1].digest]).unwrap();
    assert_eq!(megabytes().round(), 2.0);
    for packs in [packs, Packs::read(&disk).unwrap()] {
        assert_eq!(packs.holding(&disk, all[1].digest), Holding::Nothing);
        assert_eq!(lacking(&packs, &disk, &all), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn loose_files_are_served_at_once_and_moved_into_packs_through_power_cuts() {
    let (mut disk, all) = (Arc::new(SimulatedDisk::new(0)), payloads(0..60));
    for payload in &all {
        disk::replace(&*disk, &loose::path(payload.digest), &payload.bytes).unwrap();
    }
    let (damaged, good) = all.split_last().unwrap();
    disk::replace(&*disk, &loose::path(damaged.digest), b"rot").unwrap();
    for calls in (0..16).chain([u32::MAX]) {
        disk = Arc::new(disk.after_power_cut());
        let clock: WallClock = Box::new(|| Timestamp::UNIX_EPOCH);
        let store = Store::open(
            disk.clone(),
            Arc::new(clock),
            &Tuning::default(),
            &mut Default::default(),
        )
        .await;
        let packs = store.unwrap().packs.clone();
        disk.fail_after(calls);
        for _ in 0..100 {
            assert_eq!(lacking(&packs, &*disk, good), 0);
            assert_eq!(packs.holding(&*disk, damaged.digest), Holding::Damaged);
            sleep(MOVE_PAUSE).await;
        }
    }
    let left = (0..=u8::MAX).flat_map(|first| loose::list(&*disk, first).unwrap());
    assert_eq!(left.collect::<Vec<_>>(), [damaged.digest]);
}

fn digests(payloads: &[Payload]) -> Vec<Digest> {
    payloads.iter().map(Payload::digest).collect()
}

#[test]
fn packs_and_indexes_stop_growing_while_the_oldest_payloads_are_cleared() {
    let disk = SimulatedDisk::new(0);
    let (mut packs, mut sizes) = (Packs::open(&disk, PACK_BYTES).unwrap(), Vec::new());
    let day = |day: u32| payloads(day * 100..(day + 1) * 100);
    for today in 5..200 {
        (day(today).chunks(7)).for_each(|lot| add(&packs, &disk, lot).unwrap());
        packs.clear(&disk, &digests(&day(today - 5))).unwrap();
        packs.index(&disk).unwrap();
        sizes.push(u64::MAX - disk.free_bytes().unwrap());
        if today % 30 == 0 {
            let lengths = packs.lengths();
            packs = Packs::open(&disk, PACK_BYTES).unwrap();
            assert!(packs.have_kept(&lengths) && packs.lengths() == lengths);
        }
    }
    let [early, late] = [&sizes[..30], &sizes[150..]].map(|it| *it.iter().max().unwrap());
    assert!(late < early * 5 / 4, "{early} bytes, then {late}");
    // Every index is made again, over ranges that are mostly dropped.
    for name in disk.list(INDEX_FOLDER).unwrap() {
        let path = format!("{INDEX_FOLDER}/{name}");
        disk.erase(&path, 512..u64::MAX).unwrap();
    }
    let kept = payloads(19_500..20_000);
    for _ in 0..20 {
        lacking(&packs, &disk, &kept[..1]);
        packs.index(&disk).unwrap();
    }
    assert_eq!(lacking(&packs, &disk, &kept), 0);
    assert_eq!(packs.holding(&disk, day(190)[0].digest), Holding::Nothing);
    packs.check(&disk, 0, usize::MAX).unwrap();
    assert_eq!(packs.losses(), 0);
}

#[test]
fn a_power_cut_at_any_step_of_clearing_loses_nothing_else_and_shows_no_loss() {
    let all = payloads(0..200);
    let (old, kept) = all.split_at(110);
    for steps in 0.. {
        let disk = SimulatedDisk::new(steps.into());
        let packs = filled(&disk, &all);
        let lengths = packs.lengths();
        disk.fail_after(steps);
        let done = (packs.clear(&disk, &digests(old))).and_then(|()| packs.index(&disk));
        let disk = disk.after_power_cut();
        let packs = Packs::open(&disk, PACK_BYTES).unwrap();
        assert!(packs.have_kept(&lengths));
        packs.clear(&disk, &digests(old)).unwrap();
        assert_eq!(lacking(&packs, &disk, kept), 0);
        assert_eq!(lacking(&packs, &disk, old), old.len());
        assert!(disk.list(PAYLOAD_FOLDER).unwrap().len() <= lengths.len() * 2 / 3);
        if done.is_ok() {
            return assert!(steps > 10);
        }
    }
}

#[test]
fn spent_packs_are_deleted_on_a_file_system_with_no_holes() {
    let (disk, all) = (SimulatedDisk::new(0), payloads(0..200));
    let (packs, (old, kept)) = (filled(&disk, &all), all.split_at(110));
    let (before, disk) = (packs.lengths().len(), WithoutHoles(disk));
    (old.chunks(7)).for_each(|lot| packs.clear(&disk, &digests(lot)).unwrap());
    let packs = Packs::open(&disk, PACK_BYTES).unwrap();
    assert_eq!(lacking(&packs, &disk, kept), 0);
    assert_eq!(lacking(&packs, &disk, old), old.len());
    assert!(disk.list(PAYLOAD_FOLDER).unwrap().len() <= before * 2 / 3);
}

struct WithoutHoles(SimulatedDisk);

macro_rules! pass_on {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $kind),*) -> $result {
            self.0.$name($($argument),*)
        })*
    };
}

impl Disk for WithoutHoles {
    fn erase(&self, _: &str, _: std::ops::Range<u64>) -> io::Result<()> {
        const EOPNOTSUPP: i32 = 95;
        Err(io::Error::from_raw_os_error(EOPNOTSUPP))
    }

    pass_on! {
        read(path: &str) -> io::Result<Option<Vec<u8>>>;
        read_spans(path: &str, spans: &[std::ops::Range<u64>]) -> io::Result<Vec<Vec<u8>>>;
        exists(path: &str) -> io::Result<bool>;
        write(path: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
        append(path: &str, bytes: &[u8]) -> io::Result<()>;
        sync(path: &str) -> io::Result<()>;
        rename(from: &str, to: &str) -> io::Result<()>;
        remove(path: &str) -> io::Result<()>;
        list(folder: &str) -> io::Result<Vec<String>>;
        free_bytes() -> io::Result<u64>;
        spawn(work: Box<dyn FnOnce() + Send>) -> futures::future::BoxFuture<'static, ()>;
    }
}

#[tokio::test(start_paused = true)]
async fn a_base_is_awaited_behind_other_reads_but_not_from_a_stalled_disk() {
    let (disk, all) = (Arc::new(SimulatedDisk::new(0)), payloads(0..500));
    let (clock, mut workers): (WallClock, _) = (Box::new(Timestamp::now), Workers::default());
    let tuning = Tuning::default();
    let store = Store::open(disk.clone(), clock.into(), &tuning, &mut workers);
    let store = store.await.unwrap();
    store.put(all.clone(), Purpose::Page).await.unwrap();
    disk.set_max_latency(STALL / 2);
    let began = Instant::now();
    let found = futures::future::join_all(all.iter().map(|it| store.at_hand(it.digest))).await;
    assert!(began.elapsed() > 2 * STALL && found.iter().all(Option::is_some));

    disk.set_hung(true);
    let began = Instant::now();
    assert_eq!(store.at_hand(all[0].digest).await, None);
    assert_eq!(began.elapsed(), STALL);
}
