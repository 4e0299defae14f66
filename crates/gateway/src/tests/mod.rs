//! The gateway without its sockets and clocks.

mod fuzz;
mod inputs;
mod outputs;
mod switchyard;

use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use station::telecontrol::{Period, Picture};

use crate::Config;
use crate::copies::{Copies, Sight};
use crate::hub::{Hub, Shared};
use crate::outstation::Outstation;
use crate::points::Points;

const POINTS: &str = "area,signal,name,station,address,scale,used
a,online,,1,1,,
a,setpoint_p,,1,2,0.001,
a,cycle,,1,3,,
b,online,,2,1,-1,
a,meter_p,T1,1,1,,
a,meter_p,T2,1,2,-0.5,
a,meter_q,,1,3,,
a,charge,d0,1,4,,
a,charge,d1,1,5,,
a,breaker,line:1,1,6,,
a,breaker,line:1,1,7,,
a,outage,d0,1,8,-1,
";
/// Device n's output has the address 100 + n. They take several messages.
const DEVICES: u32 = 60;

/// Each area has two copies.
struct Rig {
    hub: Shared,
    origin: (Instant, Timestamp),
    now: Instant,
}

impl Rig {
    fn new() -> Self {
        let devices = (0..DEVICES).map(|it| format!("a,p,d{it},1,{},,\n", 100 + it));
        Self::with_rows(&String::from_iter(devices))
    }

    fn with_rows(rows: &str) -> Self {
        let text = POINTS.to_owned() + rows;
        let points = Points::parse("", text.as_bytes()).unwrap();
        let origin = (Instant::now(), "2027-06-01T12:00:00Z".parse().unwrap());
        let copies = |_: &str| Copies::new(2, 0, origin);
        let hub = Hub::share(&Config::default(), ["g"; 2], &points, copies, origin).unwrap();
        let rig = Self {
            hub,
            origin,
            now: origin.0,
        };
        (0..2).for_each(|copy| rig.see(copy, None, Duration::ZERO));
        rig
    }

    fn time(&self) -> Timestamp {
        self.origin.1 + (self.now - self.origin.0)
    }

    /// A copy of the first area answers a request that was sent `ago`, or fails to.
    fn see(&self, copy: usize, picture: Option<Picture>, ago: Duration) {
        let asked = (self.now - ago, self.time() - ago);
        let sight = picture.map(Arc::new).map(|picture| Sight {
            copy,
            picture,
            asked,
            mandate: None,
        });
        let mut hub = self.hub.lock();
        hub.areas[0].copies.see(copy, sight, self.now);
        hub.review(0, self.now);
    }

    fn master(&self) -> Outstation {
        Outstation::new(&self.hub, Arc::default(), self.now)
    }

    /// Its outputs say which incarnation and cycle they are of.
    fn picture(&self, incarnation: u64, cycles: std::ops::Range<u64>) -> Picture {
        let period = |cycle| Period {
            cycle,
            start: self.origin.1 + grid::PERIOD * cycle as i32,
            setpoint: Some([1.5, 0.0]),
            devices: Vec::from_iter((0..DEVICES).map(|it| format!("d{it}"))),
            outputs: vec![[output(incarnation, cycle), 0.0]; DEVICES as usize],
            ..Period::default()
        };
        Picture {
            incarnation: Some(incarnation),
            periods: cycles.map(period).collect(),
            ..Picture::default()
        }
    }
}

fn output(incarnation: u64, cycle: u64) -> f32 {
    (1000 * incarnation + cycle) as f32
}
