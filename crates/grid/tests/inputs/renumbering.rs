//! Exports of one network in other orders, with other numbers and names. Only the test knows which bus is which.

use std::collections::BTreeSet;

use flexgate_grid::{Area, Mention};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::controls::object;
use crate::net::Net;

const KINDS: [&str; 7] = [
    "bus",
    "row",
    "site",
    "regulator",
    "transformer",
    "controller",
    "outage",
];

/// A tree of transformers. Each bus has a serial number, which its transformer, controller and plant share.
#[derive(Clone, Debug)]
struct Export {
    /// By serial number: the parent, and the transformer's rating.
    feeds: Vec<(usize, f64)>,
    /// The serial numbers, in the order of the buses, and in that of the other tables.
    buses: Vec<usize>,
    rows: Vec<usize>,
    naming: u8,
}

impl Export {
    fn bus(&self, serial: usize) -> usize {
        self.buses.iter().position(|it| *it == serial).unwrap()
    }

    fn net(&self) -> Net {
        let name = |serial: usize, index: usize| match self.naming {
            0 => String::new(),
            1 => format!("No. {}", index + 1),
            _ => format!("Mill {}", char::from(b'a' + serial as u8)),
        };
        let settings = json!({"format_version": "3.0.0", "sn_mva": 1, "f_hz": 50});
        let mut net = Net(json!({"_class": "pandapowerNet", "_object": settings}));
        for (index, &serial) in self.buses.iter().enumerate() {
            net = net.with("bus", json!({"name": name(serial, index)}));
        }
        for (index, &serial) in self.rows.iter().enumerate() {
            let ((parent, mva), bus, name) =
                (self.feeds[serial], self.bus(serial), name(serial, index));
            let saved =
                json!({"element": "trafo", "element_index": index, "side": "lv", "vm_set_pu": 1});
            net = (net.with(
                "trafo",
                json!({"hv_bus": self.bus(parent), "lv_bus": bus, "sn_mva": mva, "name": name}),
            ))
            .with("sgen", json!({"bus": bus, "name": name}))
            .with("controller", object("ContinuousTapControl", saved));
        }
        net.with("ext_grid", json!({"bus": self.bus(0), "vm_pu": 1}))
    }

    /// What a reference of that kind calls the equipment with a serial number.
    fn text(&self, kind: &str, serial: usize) -> String {
        let row = self.rows.iter().position(|it| *it == serial).unwrap();
        let ends = [serial, self.feeds[serial].0].map(|it| self.bus(it));
        match kind {
            "bus" => ends[0].to_string(),
            "row" => (row + 1).to_string(),
            "site" => format!("bus:{}-{}", ends[0].min(ends[1]), ends[0].max(ends[1])),
            "controller" => format!("ContinuousTapControl:{row}"),
            "outage" => format!("sgen:{row}"),
            _ => format!("trafo:{row}"),
        }
    }
}

fn referring(net: &Net, kind: &str, text: &str) -> (Area, Vec<Mention>) {
    let (mut sample, mut standing) = (net.area(), Vec::new());
    match kind {
        "bus" => sample.devices += &format!("mill,{text},load,1\n"),
        "row" | "site" => standing.push(Mention::of_switching(text.into(), true)),
        "outage" => standing = Mention::of_outages(&BTreeSet::from([text.into()])),
        "regulator" => {
            sample.settings +=
                &format!("regulators = [{{ branch = '{text}', voltage_pu = [1, 1.03] }}]")
        }
        _ => sample.settings += &format!("locked = ['{text}']"),
    }
    (sample.area(), standing)
}

#[test]
fn no_export_moves_a_reference_of_any_kind_unnoticed() {
    let (mut moved, mut stayed) = (0, 0);
    for seed in 0..1000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let count = random.random_range(4..12);
        let feeds =
            (0..=count).map(|it: usize| (random.random_range(0..it.max(1)), 1.0 + it as f64));
        let then = Export {
            feeds: feeds.collect(),
            buses: (0..count).collect(),
            rows: (1..count).collect(),
            naming: random.random_range(0..3),
        };
        let mut now = then.clone();
        if random.random() {
            now.buses.push(count);
            now.rows.push(count);
        } else {
            now.feeds[random.random_range(1..count)].1 += 0.5;
        }
        if random.random_bool(0.2) {
            now.naming = random.random_range(0..3);
        }
        for order in [&mut now.buses, &mut now.rows] {
            let [a, b] = [(); 2].map(|()| random.random_range(0..order.len()));
            match random.random_range(0..5) {
                0 => order.shuffle(&mut random),
                1 => order.swap(a, b),
                2 => order[a..].rotate_right(1),
                _ => {}
            }
        }
        let nets = [then.net(), now.net()];
        let [old, new] =
            (nets.clone()).map(|it| it.set("sgen", "controllable", true).area().area());
        let verdict = crate::references::follows(&new, &old);
        if !now.rows.starts_with(&then.rows) {
            assert!(
                verdict.is_err(),
                "seed {seed}: outputs, in {now:?} after {then:?}"
            );
        } else if now.buses.is_sorted() || now.naming == then.naming {
            assert_eq!(
                verdict,
                Ok(()),
                "seed {seed}: outputs, in {now:?} after {then:?}"
            );
        }
        // Ties and a gateway's points are pinned.
        for (kind, serial) in ["row", "site", "transformer"].into_iter().zip(1..) {
            let [text, next] = [&then, &now].map(|it| it.text(kind, serial));
            let reference = (*text).into();
            let mut meant = (old.branches()).identity(old.branches().row(&reference).unwrap());
            new.follower(&old).iter().for_each(|it| it(&mut meant));
            let is_kept = new.branches().check(&reference, &meant).is_ok();
            if text != next || now.buses.is_sorted() {
                assert_eq!(
                    is_kept,
                    text == next,
                    "seed {seed}: a pin on {text}, in {now:?} after {then:?}"
                );
            }
        }
        for kind in KINDS {
            let serial = random.random_range(1..count);
            let [old, new] = [&then, &now].map(|it| it.text(kind, serial));
            let before = referring(&nets[0], kind, &old);
            let verdict = |text| {
                let after = referring(&nets[1], kind, text);
                crate::references::fits((&before.0, &before.1), (&after.0, &after.1))
            };
            if old != new {
                assert!(
                    verdict(&old).is_err(),
                    "seed {seed}: {kind} {old} is now {new}, in {now:?} after {then:?}"
                );
                assert_eq!(verdict(&new), Ok(()), "seed {seed}: {kind}");
                moved += 1;
            } else if now.buses.is_sorted() {
                assert_eq!(verdict(&old), Ok(()), "seed {seed}: {kind}");
                stayed += 1;
            }
        }
    }
    assert!(moved > 400 && stayed > 400, "{moved} {stayed}");
}
