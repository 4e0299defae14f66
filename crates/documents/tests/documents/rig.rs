//! A role that accepts whatever doesn't say `bad`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use disk::{Disk, SimulatedDisk};
use flexgate_documents::{Answer, Document, Id, Inlet, Kept, Kind, Numbering, Role, Rules};
use futures::future::BoxFuture;
use tokio::task::JoinHandle;

pub const RULES: Rules = Rules {
    kind: |file| match file {
        "meter.csv" => Kind::Reading,
        "profiles.csv" => Kind::Forecast,
        _ => Kind::Whole,
    },
    rests_on: |file, other| file.ends_with(".csv") && other.ends_with(".m"),
};

pub fn at(second: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(second)
}

pub fn document(name: &str, text: &str) -> Document {
    Document::new(name.parse().unwrap(), text.as_bytes(), at(100))
}

pub async fn wait(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}

/// Each document that is held, as `name=bytes`.
pub fn held(kept: &Kept) -> Vec<String> {
    let show = |it: &Document| format!("{}={}", it.id.name, String::from_utf8_lossy(&it.bytes));
    kept.holdings().documents().map(show).collect()
}

pub struct Lenient {
    kept: Arc<Kept>,
    pub is_cut_off: AtomicBool,
    /// The documents that it was asked about, in order.
    pub asked: Mutex<Vec<Id>>,
    pub numbering: Mutex<Result<Numbering, Answer>>,
    pub salvaged: Mutex<Vec<String>>,
}

impl Role for Lenient {
    fn now(&self) -> SystemTime {
        SystemTime::now()
    }

    fn reads(&self, file: &str) -> bool {
        ["outages.csv", "meter.csv", "area.toml", "models/net.m"].contains(&file)
    }

    fn numbering(&self, _: &str) -> Result<Numbering, Answer> {
        self.numbering.lock().unwrap().clone()
    }

    fn vet<'a>(&'a self, documents: &'a [Document]) -> BoxFuture<'a, Result<(), Answer>> {
        let is_bad = documents.iter().any(|it| *it.bytes == *b"bad");
        Box::pin(async move { (!is_bad).then_some(()).ok_or(Answer::Invalid("bad".into())) })
    }

    fn answer<'a>(&'a self, id: &'a Id) -> BoxFuture<'a, Answer> {
        Box::pin(async {
            self.asked.lock().unwrap().push(id.clone());
            let holdings = self.kept.holdings();
            if !holdings.is_accepted(id) && holdings.get(id).is_some_and(|it| *it.bytes == *b"bad")
            {
                return Answer::Invalid("bad".into());
            }
            let accepted =
                !self.is_cut_off.load(Relaxed) && self.kept.accept(vec![id.clone()]).await.is_ok();
            match accepted {
                true => Answer::Accepted,
                false => Answer::Pending("later".into()),
            }
        })
    }

    fn salvage(&self, file: &str, _: &Arc<[u8]>) {
        self.salvaged.lock().unwrap().push(file.into());
    }
}

pub struct Rig {
    pub disk: Arc<dyn Disk>,
    pub kept: Arc<Kept>,
    pub role: Arc<Lenient>,
    pub inlet: Arc<Inlet>,
    running: JoinHandle<()>,
}

impl Rig {
    /// Past its first start.
    pub async fn new() -> Self {
        let rig = Self::on(Arc::new(SimulatedDisk::new(1))).await;
        let first = vec![document("outages@0.csv", "first")];
        rig.kept.begin(first).await.unwrap();
        rig
    }

    pub async fn on(disk: Arc<dyn Disk>) -> Self {
        let kept = Kept::open(disk.clone(), RULES).await.unwrap();
        let role = Arc::new(Lenient {
            kept: kept.clone(),
            is_cut_off: false.into(),
            asked: Mutex::default(),
            numbering: Ok(Numbering::default()).into(),
            salvaged: Mutex::default(),
        });
        let inlet = Inlet::new(kept.clone(), role.clone());
        let own = inlet.clone();
        let running = tokio::spawn(async move { match own.run().await {} });
        Self {
            disk,
            kept,
            role,
            inlet,
            running,
        }
    }

    pub async fn send(&self, name: &str, text: &str) -> Answer {
        let files = vec![(name.into(), text.as_bytes().into())];
        self.inlet.send(files).await.remove(0)
    }

    pub fn write(&self, name: &str, text: &str) {
        write(&*self.disk, name, text);
    }

    pub fn drop_in(&self, name: &str, text: &str) {
        drop_in(&*self.disk, name, text);
    }

    pub fn ack(&self, name: &str) -> String {
        let ack = self.disk.read(&format!("{name}.ack")).unwrap();
        String::from_utf8(ack.unwrap_or_default()).unwrap()
    }

    pub fn entries(&self) -> Vec<String> {
        self.disk.list("").unwrap()
    }

    /// The causes of those that no higher revision has passed.
    pub fn strays(&self) -> Vec<String> {
        let strays = self.inlet.troubles().borrow().strays.clone().into_iter();
        strays
            .filter(|it| !it.is_passed)
            .map(|it| it.cause)
            .collect()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.running.abort();
    }
}

pub fn write(disk: &dyn Disk, name: &str, text: &str) {
    disk::replace(disk, name, text.as_bytes()).unwrap();
}

pub fn drop_in(disk: &dyn Disk, name: &str, text: &str) {
    write(disk, name, text);
    write(disk, &format!("{name}.ready"), "");
}
