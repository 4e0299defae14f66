//! Seeded histories of a sender who renumbers a network, and changes the lists that refer to it.
//!
//! Each spur has a serial number that no file shows. So the test knows what every row was meant to say.

use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SPURS: usize = 4;
const EPISODES: usize = 8;
const MOMENT: Duration = Duration::from_secs(3);
const LONG: Duration = Duration::from_mins(20);

/// A star of spurs round bus 1, each with its bus's number and its row, by serial number.
#[derive(Clone)]
pub struct Export {
    pub buses: [usize; SPURS],
    pub rows: [usize; SPURS],
    /// No two exports have the same bytes.
    count: usize,
}

/// What a list says of each spur, from 0 to 2.
pub type Intent = [u8; SPURS];

pub struct Feed {
    pub file: &'static str,
    /// Otherwise it names buses.
    pub is_by_rows: bool,
    /// Gives the header and the rows.
    pub write: fn(&Export, &Intent) -> (&'static str, Vec<String>),
}

/// Each file's name and text.
pub type Texts = Vec<(&'static str, String)>;

#[derive(Debug)]
pub enum Step {
    /// One request.
    Send(Texts),
    Pause(Duration),
    /// What is sent from now on is found together at the next start.
    Stop,
    Start,
    /// One of these sets must be in force. With just one, nothing may be refused either.
    Expect(Vec<Texts>),
}

impl Export {
    fn text(&self) -> String {
        let mut serials = Vec::from_iter(0..SPURS);
        let buses = (serials.iter())
            .map(|&it| format!("; {} 1 0.1 0 0 0 1 1 0 110 1 1.1 0.9", self.buses[it]));
        let buses = String::from_iter(buses);
        serials.sort_by_key(|&it| self.rows[it]);
        let branches = serials.iter().map(|&it| {
            format!(
                "1 {} 0.0{it}1 0.1{it} 0 9{it} 0 0 0 0 1 -360 360;",
                self.buses[it]
            )
        });
        format!(
            "mpc.version = '2'; mpc.baseMVA = 100; % export {}
            mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9{buses}];
            mpc.gen = [1 0 0 99 -99 1 100 1 99 0];
            mpc.branch = [{}];
            mpc.gencost = [2 0 0 2 10 0];",
            self.count,
            String::from_iter(branches)
        )
    }
}

struct Sender<'a> {
    random: ChaCha8Rng,
    network: &'static str,
    feeds: &'a [Feed],
    intents: Vec<Intent>,
    export: Export,
    exports: usize,
    steps: Vec<Step>,
    is_stopped: bool,
}

impl Sender<'_> {
    /// The network first.
    fn files(&self, export: &Export) -> Texts {
        let lists = self.feeds.iter().zip(&self.intents).map(|(feed, intent)| {
            let (header, mut rows) = (feed.write)(export, intent);
            rows.sort();
            (feed.file, format!("{header}\n{}\n", rows.join("\n")))
        });
        [(self.network, export.text())]
            .into_iter()
            .chain(lists)
            .collect()
    }

    fn next_export(&mut self, keeps_rows: bool) -> Export {
        self.exports += 1;
        let mut next = self.export.clone();
        next.count = self.exports;
        if keeps_rows || self.random.random() {
            next.buses.shuffle(&mut self.random);
        }
        if !keeps_rows {
            next.rows.shuffle(&mut self.random);
        }
        next
    }

    fn change(&mut self, feed: usize) {
        self.intents[feed] = [(); SPURS].map(|()| self.random.random_range(0..3));
    }

    /// The receiver may stop, or start again, before each request.
    fn send(&mut self, files: &[(&'static str, String)]) {
        if self.is_stopped && self.random.random_bool(0.3) {
            self.start();
        }
        if !self.is_stopped && self.random.random_bool(0.4) {
            self.is_stopped = true;
            self.steps.push(Step::Stop);
            if self.random.random_bool(0.3) {
                self.start();
            }
        }
        (self.steps).extend([Step::Send(files.into()), Step::Pause(MOMENT)]);
    }

    fn send_each(&mut self, mut files: Texts) {
        files.shuffle(&mut self.random);
        files.chunks(1).for_each(|it| self.send(it));
    }

    fn start(&mut self) {
        (self.steps).extend(std::mem::take(&mut self.is_stopped).then_some(Step::Start));
    }

    fn expect(&mut self, exports: &[&Export]) {
        self.start();
        let sets = exports.iter().map(|it| self.files(it)).collect();
        self.steps.push(Step::Expect(sets));
    }

    fn episode(&mut self) {
        let (kind, feed) = (
            self.random.random_range(0..6),
            self.random.random_range(0..self.feeds.len()),
        );
        let (old, mut next) = (self.export.clone(), self.next_export(kind == 1));
        match kind {
            // The manual's three ways to renumber.
            0 => {
                let files = self.files(&next);
                self.send(&files[..1]);
                self.send_each(files[1..].into());
            }
            1 => {
                let files = self.files(&next);
                self.send_each(files[1..].into());
                self.send(&files[..1]);
            }
            2 => {
                // It only adds. A dropped row whose number returns would look like one that wasn't mended.
                let more = self.random.random_range(0..SPURS);
                self.intents[feed][more] = self.intents[feed][more].max(1);
                self.send(&self.files(&next));
            }
            3 => {
                self.change(feed);
                next = old;
                self.send(&self.files(&next)[feed + 1..=feed + 1]);
            }
            // Lists change, and then comes a network that nobody has mended them for.
            4 => {
                let feed = self
                    .feeds
                    .iter()
                    .position(|it| it.is_by_rows)
                    .expect("one is");
                for _ in 0..self.random.random_range(1..3) {
                    self.change(feed);
                    self.send(&self.files(&old)[feed + 1..=feed + 1]);
                }
                self.send(&self.files(&next)[..1]);
                self.expect(&[&old, &next]);
                self.send(&self.files(&next));
            }
            // A lot whose network has a typo, and then the same mended.
            _ => {
                let mut files = self.files(&next);
                files[0].1 = files[0].1.replace("99 -99", "99 -9g");
                self.send(&files);
                self.expect(&[&old, &old]);
                self.send(&self.files(&next));
            }
        }
        self.expect(&[&next]);
        self.export = next;
        self.steps.push(Step::Pause(LONG));
    }
}

/// It begins with all the files in one request.
pub fn history(seed: u64, network: &'static str, feeds: &[Feed]) -> Vec<Step> {
    let mut sender = Sender {
        random: ChaCha8Rng::seed_from_u64(seed),
        network,
        feeds,
        intents: vec![[1, 2, 0, 0]; feeds.len()],
        export: Export {
            buses: std::array::from_fn(|it| it + 2),
            rows: std::array::from_fn(|it| it + 1),
            count: 0,
        },
        exports: 0,
        steps: Vec::new(),
        is_stopped: false,
    };
    let first = sender.files(&sender.export);
    sender.steps = vec![
        Step::Send(first.clone()),
        Step::Expect(vec![first]),
        Step::Pause(LONG),
    ];
    (0..EPISODES).for_each(|_| sender.episode());
    sender.steps
}

/// The serial numbers of the spurs of which a list says anything, each with what.
pub fn listed(intent: &Intent) -> impl Iterator<Item = (usize, u8)> {
    intent.iter().copied().enumerate().filter(|it| it.1 > 0)
}
