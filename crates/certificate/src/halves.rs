//! Numbers that only steer a search are stored as the upper half of an `f32`, which is within 0.4%.

pub fn halved(number: f32) -> [u8; 2] {
    ((number.to_bits().saturating_add(1 << 15) >> 16) as u16).to_le_bytes()
}

pub fn whole(half: [u8; 2]) -> f32 {
    f32::from_bits(u32::from(u16::from_le_bytes(half)) << 16)
}
