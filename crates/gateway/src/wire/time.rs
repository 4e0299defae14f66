//! CP56Time2a: a time of day and a date in seven bytes, with no zone.

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

const INVALID: u8 = 0x80;
const SUMMER: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tag(pub [u8; 7]);

impl Tag {
    pub fn new(time: Timestamp, zone: &TimeZone) -> Self {
        // Irish law makes winter the exception, so the zone's own flag says only that there are seasons.
        let own = zone.to_offset_info(time);
        let is_summer = match zone.following(time).next() {
            Some(next) if next.dst() != own.dst() => own.offset() > next.offset(),
            _ => own.dst().is_dst(),
        };
        let time = zone.to_datetime(time);
        let [low, high] = (time.second() as u16 * 1000 + time.millisecond() as u16).to_le_bytes();
        Self([
            low,
            high,
            time.minute() as u8,
            time.hour() as u8 | if is_summer { SUMMER } else { 0 },
            time.day() as u8 | (time.weekday().to_monday_one_offset() as u8) << 5,
            time.month() as u8,
            time.year().rem_euclid(100) as u8,
        ])
    }

    /// The same as [`Self::time`], but in the first of an hour's two turns if the second comes after `latest`.
    pub fn time_by(mut self, zone: &TimeZone, latest: Timestamp) -> Option<Timestamp> {
        if self.time(zone)? > latest {
            self.0[3] |= SUMMER;
        }
        self.time(zone)
    }

    /// `None` if it is flagged invalid, or is no date.
    pub fn time(self, zone: &TimeZone) -> Option<Timestamp> {
        let [low, high, minute, hour, day, month, year] = self.0;
        let milliseconds = u16::from_le_bytes([low, high]);
        let time = DateTime::new(
            2000 + i16::from(year & 0x7f),
            (month & 0x0f) as i8,
            (day & 0x1f) as i8,
            (hour & 0x1f) as i8,
            (minute & 0x3f) as i8,
            (milliseconds / 1000) as i8,
            i32::from(milliseconds % 1000) * 1_000_000,
        );
        let times = zone.to_ambiguous_timestamp(time.ok().filter(|_| minute & INVALID == 0)?);
        // Many stations never set the flag, so it only decides the hour that comes twice.
        match hour & SUMMER {
            0 => times.later().ok(),
            _ => times.earlier().ok(),
        }
    }
}
