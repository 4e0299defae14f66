//! The flexible devices, in the order in which the walk meets them.

use grid::{Day, Flexible};
use num_complex::Complex32;

use super::Section;

/// A device is small if its apparent power is within this share of the area's flexibility.
const SMALL_SHARE: f32 = 0.005;

#[derive(Clone, Copy)]
pub struct Device {
    /// Among the day's flexible devices.
    pub index: u32,
    pub member: u32,
    pub section: u32,
    pub store: Option<u32>,
    /// Its least and most Q.
    pub q_range: Complex32,
    /// Whether it has no Q while it can give no P.
    pub stops: bool,
    /// Whether its Q follows from its P.
    pub has_curve: bool,
    pub s_max: f32,
    /// The most P at which it still has all its range of Q.
    pub p_at_full_q: f32,
    /// Whether its apparent-power limit never cuts its rectangle.
    pub is_boxed: bool,
    /// Whether it is so small that a rectangle within its limits may stand in for them.
    pub is_small: bool,
    /// Where its position is kept if it moves alone. The sections have the first slots.
    pub slot: u32,
}

/// `buses` has each member's bus, and `widest` each device's least and most P in the whole day.
pub fn place(
    day: &Day,
    sections: &[Section],
    buses: &[usize],
    widest: &[Complex32],
    flexibility: f32,
) -> Vec<Device> {
    let mut places = vec![(0, 0); day.network.buses.len()];
    for (index, section) in sections.iter().enumerate() {
        for member in section.members.clone() {
            places[buses[member]] = (member as u32, index as u32);
        }
    }
    let place = |(index, device): (usize, &Flexible)| {
        let room = device.s_max.powi(2) - device.q_max.max(-device.q_min).powi(2);
        let p_at_full_q = match device.curve {
            Some(_) => f32::NEG_INFINITY,
            None => room.clamp(0.0, 1e18).sqrt() as f32,
        };
        Device {
            index: index as u32,
            member: places[device.bus].0,
            section: places[device.bus].1,
            store: device.store.map(|store| store as u32),
            q_range: Complex32::new(device.q_min as f32, device.q_max as f32),
            stops: device.stops,
            has_curve: device.curve.is_some(),
            s_max: device.s_max as f32,
            p_at_full_q,
            is_boxed: widest[index].im.max(-widest[index].re) <= p_at_full_q,
            is_small: device.s_max as f32 <= SMALL_SHARE * flexibility,
            slot: 0,
        }
    };
    let mut devices: Vec<Device> = day.devices.iter().enumerate().map(place).collect();
    // Rings keep positions up to the last slot in use, so the likeliest singles come first.
    devices.sort_by_key(|device| (device.is_boxed, device.is_small));
    for (device, slot) in devices.iter_mut().zip(sections.len() as u32..) {
        device.slot = slot;
    }
    devices.sort_by_key(|device| device.member);
    devices
}
